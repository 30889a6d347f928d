#!/usr/bin/env python3
"""Expected: `get` of the ID in the timeout error of `governance import` says ACCEPTED only if the import took effect.
Actual: the ID is that of an uploaded part, so `get` says ACCEPTED and exits 0 although nothing was proposed.
CONTROL=1 imports 10 resources, which need no upload."""
from connectors_helpers import *

import fcntl, glob, re

start_council()
apply_governance("put-resource", "pump/east/00000", "--attribute", "owner=operations")
# The note about that unchanged row blocks on a full pipe, so the quorum is lost between the command's reads and its submissions.
read_descriptor, write_descriptor = os.pipe()
os.write(write_descriptor, b" " * fcntl.fcntl(write_descriptor, fcntl.F_GETPIPE_SZ))
command = subprocess.Popen([BULWARK, "governance", "import", write_resource_csv(10 if IS_CONTROL else 2000), "--timeout", "5s"],
                           env=get_environment("admin-0"), stdin=subprocess.DEVNULL, stderr=write_descriptor)
processes.append(command)
os.close(write_descriptor)
wait_until(lambda: any("pipe_write" in read_text(path) for path in glob.glob(f"/proc/{command.pid}/task/*/wchan")), 8)
for member_id in (2, 3):
    members[member_id].send_signal(signal.SIGSTOP)
error_text = os.fdopen(read_descriptor).read().strip()
for member_id in (2, 3):
    members[member_id].send_signal(signal.SIGCONT)
print(error_text)
request_ids = re.findall(r"[0-9a-f]{8}-[0-9a-f-]{27}", error_text)
require_condition(command.wait() == 4 and request_ids, f"the import exited {command.returncode}, expected 4 and an ID")
wait_until(lambda: run_bulwark("get", "--id", request_ids[-1], key="admin-0").returncode in (0, 5), 12)
result = run_bulwark("get", "--id", request_ids[-1], key="admin-0")
pending_count, resource_count = len(run_json("pending", key="admin-0")["pending"]), len(run_json("resources", key="admin-0")["resources"])
check_result(result.returncode != 0, f"get of the error's ID exits {result.returncode} with {result.stdout.splitlines()[:1]}; "
                                     f"{pending_count} proposals are pending, and {resource_count} resources are registered")
exit_with_result()

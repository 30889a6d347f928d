#!/usr/bin/env python3
"""All members restart, and their first read of `log/active` fails with EIO, as during a failover of shared storage. No byte is lost, so the council must
decide after their next start. CONTROL=1 injects no error. It needs strace."""
from durability_harness import *

create_history(5000)
start_member(0, 1, 2, 3)
require_condition(wait_until_ready(), "the members are not ready after 40 s")
index = request_approval()["index"]
stop_member(0, 1, 2, 3)
for name in range(4):
    injection = [] if IS_CONTROL else ["-e", "inject=pread64:error=EIO:when=1"]
    members[name] = start_bulwark(f"member-{name}.log", "member", "run", "--dir", directories[name],
                                  prefix=["strace", "-D", "-f", "-o", f"trace-{name}", "-P", directories[name] + "/data/log/active", "-e", "trace=pread64", *injection])
for name in range(4):
    require_condition(wait_until(lambda: os.path.exists(f"trace-{name}") and ("pread64" if IS_CONTROL else "INJECTED") in read_text(f"trace-{name}")),
                      f"strace saw no read of log/active in member {name}")
time.sleep(3)
stop_member(0, 1, 2, 3, signal_number=signal.SIGKILL)
start_member(0, 1, 2, 3)
result = request_pump_start("10s")
print_status()
log_sizes = [status.get("log_size") for status in run_json("status", key="admin-0")["members"]]
check_result(result.returncode in (0, 3), f"after a transient read error a request exits {result.returncode}, and the logs have {log_sizes} of {index + 1} certified entries")
exit_with_result()

#!/usr/bin/env python3
"""A member whose archive credentials come from a credential_process that hangs must notice that its evicted entries are
unreadable, backfill from its peers, and stop on SIGTERM. In the control the archive hangs instead."""
from storage_helpers import *

create_history(3200000, 10)
start_archive([2, 3])
del ENVIRONMENT["AWS_ACCESS_KEY_ID"], ENVIRONMENT["AWS_SECRET_ACCESS_KEY"]
write_text("credentials.sh", f"""while [ -e {WORK_DIRECTORY}/blocked ]; do sleep 1; done
echo '{{"Version": 1, "AccessKeyId": "dummy-access-key", "SecretAccessKey": "dummy-secret-key"}}'""")
ENVIRONMENT["AWS_SHARED_CREDENTIALS_FILE"] = write_text(WORK_DIRECTORY + "/credentials", f"[default]\ncredential_process = /bin/sh {WORK_DIRECTORY}/credentials.sh\n")
start_member(*range(4))
require_condition(wait_until_ready(timeout=90) and wait_until(lambda: list_segment_files(2, "index") and fetch_path(2, "readyz") == (200, "ready"), 200), "no segment was evicted")
if IS_CONTROL:
    S3Handler.do_GET = lambda handler: time.sleep(3600)
else:
    write_text("blocked", "")
stop_member(3, signal_number=signal.SIGKILL)
shutil.rmtree(directories[3] + "/data")
start_member(3)
wait_until(lambda: fetch_path(2, "readyz") != (200, "ready") and fetch_path(3, "readyz")[0] == 200 and len(list_segment_files(3)) == 3, 240)
print_status()
print(*[line[:250] for line in read_text("member-3.log").splitlines()][-4:], sep="\n")
print("member 2:", format_result(run_audit("search", "--member", 2, "--to", 100, "--timeout", "2s")))
check_condition(fetch_path(2, "readyz") != (200, "ready"), f"member 2 cannot read its evicted entries, and reports {fetch_path(2, 'readyz')}")
check_condition(fetch_path(3, "readyz")[0] == 200 and len(list_segment_files(3)) == 3, f"two peers have the whole log, and member 3 reports {fetch_path(3, 'readyz')}")
members[2].terminate()
check_condition(wait_until(lambda: members[2].poll() is not None, 20), "member 2 exits within 20 s of SIGTERM")
exit_with_result()

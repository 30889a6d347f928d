#!/usr/bin/env python3
"""A member that cannot open a sealed segment must not count as a whole log. The control gives the file its right owner. It needs root."""
from runbooks_harness import *

MEMBER_USER_ID = 65534

require_condition(os.getuid() == 0, "it needs root")
create_history(2110000, 300)
program = shutil.copy(BULWARK, WORK_DIRECTORY)
for name in range(4):
    for path in list_segment_files(name):  # Each member needs its own inode.
        os.rename(shutil.copy(path, path + ".copy"), path)
subprocess.run(["chown", "-R", str(MEMBER_USER_ID), WORK_DIRECTORY], check=True)
for name in [] if IS_CONTROL else range(3):
    os.chown(list_segment_files(name)[0], 0, 0)  # as after `cp` from a backup, run by root
start_member(*range(4), program=program, user=MEMBER_USER_ID)
require_condition(wait_until_ready(timeout=90), "the members are not ready")
require_condition(wait_until(lambda: all(re.search(r'bulwark_scrub_completed_time_seconds [1-9]|failures_total{task="scrub"} [1-9]|log_damaged_segments [1-9]',
                                                   fetch_path(name, "metrics")[1]) for name in range(3)), 120), "no scrub has ended")
print(*[line for line in read_text("member-0.log").splitlines() if "permission" in line][-1:])
whole_log_count = run_json("status", key="admin-0")["whole_log_count"]
print_result(run_bulwark("doctor", key="admin-0"))
readable_count = sum(run_bulwark("audit", "replay", "--member", name, "--to", 1000, "--timeout", "2s", key="auditor-0").returncode == 0 for name in range(4))
exit_with_bug_if(whole_log_count > readable_count, f"status counts {whole_log_count} whole logs after a scrub, and {readable_count} can serve the first segment")

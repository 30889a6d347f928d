#!/usr/bin/env python3
"""Members whose bucket is deleted must not count as whole logs. The control keeps the bucket. REMOVE_CONFIG=1 also removes archive.json."""
from archive_helpers import *

create_history(2110000, 10)
start_archive(range(3))
start_member(*range(4))
require_condition(wait_until_ready() and wait_until(lambda: all(list_segment_files(name, "index") for name in range(3)), 150), "no segment was evicted")
if not IS_CONTROL:
    fail_archive_reads(404, "NoSuchBucket")
for member_id in range(3):  # After a restart the archiver lists the bucket at once.
    stop_member(member_id)
    if "REMOVE_CONFIG" in os.environ:
        os.remove(directories[member_id] + "/archive.json")
    start_member(member_id)
    require_condition(wait_until_ready(), "the members are not ready")
has_gaps = wait_until(lambda: run_json("status", key="admin-0")["whole_log_count"] < 3, 25)
print_status()
doctor = print_result(run_bulwark("doctor", key="admin-0"))
if has_gaps or re.search(r"^failure +log", doctor.stdout, re.MULTILINE):
    exit_with_bug_if(IS_CONTROL, "members with an intact archive report gaps")
stop_member(3)
shutil.rmtree(directories[3] + "/data")
start_member(3)
is_provable = wait_until(lambda: prove_entry(500000).returncode == 0, 15)
print_result(prove_entry(500000))
exit_with_bug_if(not is_provable, "status and doctor reported no gap while one member alone had the first segment, and the runbook Lost disk deleted it")

#!/usr/bin/env python3
"""--source must read the frames that a member serves from partial-HEIGHT, which may be their last copy. In the control the archive has the segment."""
import os
import sys

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "storage"))
from storage_helpers import *

create_lagging_history(2110000, 10, 1500000)
start_archive(range(3))
start_member(0, 1, 2)
require_condition(wait_until_ready(timeout=90) and wait_until(lambda: all(list_segment_files(name, "index") for name in range(3)), 200), "no segment was evicted")
if not IS_CONTROL:
    del S3Handler.versions[min(S3Handler.versions)]
log_directory = directories[3] + "/data/log"
arguments = ("search", "--from", 1000, "--to", 1003, "--json")
expected = run_audit(*arguments, "--source", log_directory, expected_code=0).stdout
start_member(3)
require_condition(wait_until_ready([3], 180), "member 3 is not ready after 180 s")
result = run_audit(*arguments, "--timeout", "3s")
check_condition(result.stdout == expected, f"from the members: {format_result(result)}")
stop_member(*range(4))
print(os.listdir(log_directory))
result = run_audit(*arguments, "--source", log_directory)
check_condition(result.stdout == expected, f"from data/log: {format_result(result)}")
exit_with_result()

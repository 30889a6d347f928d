#!/usr/bin/env python3
"""`audit mirror` must not change another council's mirror whose mirror.json is damaged. The control leaves mirror.json intact."""
from auditing_helpers import *

start_history_council(20000)
run_audit("mirror", "--out", "mirror", expected_code=0)
stop_member(*range(4))
os.rename(COUNCIL_DIRECTORY, "predecessor")
start_test_council()
if not IS_CONTROL:
    flip_bit("mirror/mirror.json", 1000)
previous_size = os.path.getsize("mirror/active")
result = print_result(run_audit("mirror", "--out", "mirror"))
size = os.path.getsize("mirror/active")
exit_with_bug_if(result.returncode == 0 or size != previous_size, f"exit {result.returncode}, and the other council's mirror/active went from {previous_size} to {size} bytes")

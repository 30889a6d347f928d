#!/usr/bin/env python3
"""--source must read the intact frames of a member's data/log whose tail file is damaged, empty or deleted. The control leaves it intact."""
from auditing_helpers import *

start_history_council(30000, 10)
stop_member(*range(4))
faults = {"damaged": lambda path: flip_bit(path, 300), "empty": lambda path: os.truncate(path, 0), "deleted": os.remove}
for member_id, (name, inject_fault) in enumerate(faults.items()):
    log_directory = directories[member_id] + "/data/log"
    if not IS_CONTROL:
        inject_fault(log_directory + "/tail")
    result = run_audit("search", "--source", log_directory, "--from", 100, "--to", 103)
    check_condition(result.returncode == 0, f"{name} tail, search of index 100: {format_result(result)}")
    print("mirror:", format_result(run_audit("mirror", "--source", log_directory, "--out", name)))
exit_with_result()

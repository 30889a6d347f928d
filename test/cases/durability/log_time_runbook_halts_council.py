#!/usr/bin/env python3
"""The members started with clocks an hour ahead. As in the runbook "Log time is in the future", the clocks are corrected and the members are restarted,
here one at a time. The council must keep deciding. CONTROL=1 restarts all at once. It needs Linux on amd64."""
from durability_harness import *

# A restarted member uses 0.99 * wall time plus a multiple of 20 s. This offset puts that 9 s after the time of the other members.
start_test_council(clock_offset=3600 + (-time.time() / 100 - 9) % 20)
request_approval(expected_code=0)
for process in members.values():
    set_clock_offset(process, 0)
for names in [[0, 1, 2, 3]] if IS_CONTROL else [[3], [2], [1], [0]]:
    stop_member(*names)
    start_member(*names)
    wait_until_ready(names, 3)
    result = request_pump_start("15s")
    check_result(result.returncode == 0, f"after the restart of members {names}, a request exits {result.returncode} although all 4 members run with correct clocks")
    if failures:
        print_status()
        print_result(run_bulwark("doctor", key="admin-0"))
        break
exit_with_result()

#!/usr/bin/env python3
"""A new `audit monitor` and `audit search` must report a halt after the clock has reached the last block of a log that was 45 s ahead.
The control leaves the log's time right. It needs Linux on amd64."""
from auditing_helpers import *

create_council()
start_member(*range(4), clock_offset=0 if IS_CONTROL else 45)
require_condition(wait_until_ready(), "the members are not ready")
request_approval(expected_code=0)
stop_member(*range(4))
start_member(*range(4))
require_condition(wait_until_ready(), "the members are not ready with correct clocks")
request_approval(expected_code=0)
time.sleep(2)
run_audit("monitor", "--state", "healthy.json", "--max-age", "20s", expected_code=0)
named = ["--membership", run_json("council", "show")["membership_hash"]]
stop_member(2, 3)
time.sleep(48)
check_condition(print_result(run_audit("monitor", "--state", "monitor.json", *named, "--max-age", "20s")).returncode == 4, "monitor exits 4 after a halt of 48 s")
check_condition("the source is stale" in print_result(run_audit("search", "--action", "pump.start", "--since", "1h", *named)).stderr, "search warns of the halt")
check_condition(print_result(run_audit("monitor", "--state", "monitor.json", *named, "--max-age", "1h")).returncode == 0, "monitor accepts a halt within --max-age")
exit_with_result()

#!/usr/bin/env python3
"""With the log an hour ahead, `audit monitor`, `doctor` and the audit of an old mirror must still report a halt and a stale source.
The control leaves the log's time right. It needs Linux on amd64."""
from auditing_helpers import *

create_council()
start_member(*range(4), clock_offset=0 if IS_CONTROL else 3600)
require_condition(wait_until_ready(), "the members are not ready")
request_approval(expected_code=0)
stop_member(*range(4))
start_member(*range(4))
require_condition(wait_until_ready(), "the members are not ready with correct clocks")
run_audit("mirror", "--out", "mirror", expected_code=0)
request_approval(expected_code=0)
time.sleep(2)
stop_member(2, 3)
time.sleep(40)
check_condition(print_result(run_audit("monitor", "--state", "monitor.json", "--max-age", "10s")).returncode == 4, "monitor exits 4 after a halt of 40 s")
check_condition("a block from the last" not in print_result(run_bulwark("doctor", key="admin-0")).stdout, "doctor reports no progress")
search = print_result(run_audit("search", "--source", "mirror", "--action", "pump.start", "--since", "1h"))
check_condition("the source is stale" in search.stderr, "search warns of a mirror that is over 40 s old and lacks an approval")
exit_with_result()

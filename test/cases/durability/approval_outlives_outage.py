#!/usr/bin/env python3
"""The log is an hour ahead of the corrected clocks. An approval that is valid for 5 minutes is followed by an outage of 30 minutes, after which `exec`
must refuse it. The outage is emulated by starting every process with a clock that is 30 minutes later. CONTROL=1 leaves the log's time right.
It needs Linux on amd64."""
from durability_harness import *

TARGET = ["--action", "breaker.open", "--resource", "breaker/east/0001"]


def restart_members(clock_offset):
    stop_member(0, 1, 2, 3)
    start_member(0, 1, 2, 3, clock_offset=clock_offset)
    require_condition(wait_until_ready(), f"the members are not ready with clock_offset={clock_offset}")


start_test_council(clock_offset=0 if IS_CONTROL else 3600)
request_approval(expected_code=0)
restart_members(0)
approval = run_json("request", *TARGET, "--out", "approval.cert", expected_code=0)
require_condition(approval["validity_seconds"] == 300, "the approval is not valid for 300 s")
restart_members(1800)
time.sleep(2)
exit_code = start_process([BULWARK, "exec", *TARGET, "approval.cert", "--", "touch", "executed"], clock_offset=1800, env=get_environment("device-0")).wait(60)
require_condition(exit_code != 4, "`exec` got no answer")
check_result(not os.path.exists("executed"), "`exec` ran the command 1800 s after an approval that was valid for 300 s")
exit_with_result()

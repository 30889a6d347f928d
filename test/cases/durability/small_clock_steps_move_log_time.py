#!/usr/bin/env python3
"""The wall clocks of the running members step ahead by 1 s 90 times, with two requests after each step. Council time must not follow them, so `verify` must accept a new
approval. CONTROL=1 makes one step of 90 s. It needs Linux on amd64."""
from durability_harness import *

start_test_council(clock_offset=0)
for clock_offset in [90] if IS_CONTROL else range(1, 91):
    for process in members.values():
        set_clock_offset(process, clock_offset)
    for _ in range(2):
        request_approval("--out", "approval.cert", expected_code=0)
for process in members.values():
    set_clock_offset(process, 0)
request_approval("--out", "approval.cert", expected_code=0)
result = print_result(run_bulwark("verify", "approval.cert"))
check_result(result.returncode == 0, f"the log followed the steps without a restart, and `verify` exits {result.returncode} for a new approval after the clocks were corrected")
exit_with_result()

#!/usr/bin/env python3
"""An upgraded member starts with its clock 30 s fast beside three members of 263f522, and the clock is corrected. It must follow the correction, and the council
must then survive the stop of another member. CONTROL=1 upgrades all four. It needs PREVIOUS_RELEASE_DIRECTORY, and Linux on amd64."""
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "runbooks"))
from runbooks_harness import *

PREVIOUS_PROGRAM = os.path.join(os.environ.get("PREVIOUS_RELEASE_DIRECTORY", BINARY_DIRECTORY + "/263f522"), "bulwark")
require_condition(IS_CONTROL or os.path.exists(PREVIOUS_PROGRAM), f"{PREVIOUS_PROGRAM} does not exist; set PREVIOUS_RELEASE_DIRECTORY")
start_test_council(4, BULWARK if IS_CONTROL else PREVIOUS_PROGRAM)
stop_member(3)
start_member(3, clock_offset=30)
time.sleep(6)
members[3].send_signal(signal.SIGSTOP)
time.sleep(0.05)
set_clock_offset(members[3], 0)
members[3].send_signal(signal.SIGCONT)
time.sleep(10)
print("member 3, 10 s after the correction:", fetch_path(3, "readyz"))
stop_member(1)
is_deciding = wait_until(lambda: request_pump_start("3s").returncode == 0, 15)
if not is_deciding:
    print_status()
    stop_member(3)
    start_member(3)
    print("decides after a restart of member 3:", bool(wait_until(lambda: request_pump_start("3s").returncode == 0, 15)))
exit_with_bug_if(not is_deciding, "3 of 4 members run with correct wall clocks, and decide nothing for 15 s")

#!/usr/bin/env python3
"""In a log that is ahead, `request --wait` must outlast an outage. The control has no lead."""
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "runbooks"))
from runbooks_harness import *

create_council()
start_member(*range(4), clock_offset=0 if IS_CONTROL else 600)
require_condition(wait_until_ready(), "the members are not ready")
for member_id in range(4):
    stop_member(member_id)
    start_member(member_id)
    require_condition(wait_until_ready(), f"member {member_id} is not ready with a correct clock")
waiter = start_bulwark("wait.log", "request", "--action", "firmware.push", "--resource", "rtu/north/1", "--wait")
require_condition(wait_until(lambda: "Waiting for reviewers" in read_text("wait.log")), "the request is not pending")
time.sleep(3)
stop_member(2, 3)
time.sleep(45)
start_member(2, 3)
require_condition(wait_until_ready(), "the members are not ready after the outage")
time.sleep(4)
print(read_text("wait.log"))
exit_with_bug_if(waiter.poll() is not None, f"request --wait exited {waiter.poll()} while its request is pending")

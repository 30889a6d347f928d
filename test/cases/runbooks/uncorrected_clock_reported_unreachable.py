#!/usr/bin/env python3
"""`status` must not report a member as unreachable because its clock is still an hour ahead, like the log. The control corrects every clock."""
from runbooks_harness import *

create_council()
start_member(*range(4), clock_offset=3607)
require_condition(wait_until_ready() and request_pump_start().returncode == 0, "the council does not decide")
for member_id in range(4):
    stop_member(member_id)
    start_member(member_id, clock_offset=3607 if member_id == 1 and not IS_CONTROL else 0)
    require_condition(wait_until_ready(), f"the members are not ready after the restart of member {member_id}")
time.sleep(3)
exit_with_bug_if(any("unreachable" in print_status().stdout for _ in range(3)), "status reports a ready member as unreachable")

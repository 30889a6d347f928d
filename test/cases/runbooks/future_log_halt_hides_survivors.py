#!/usr/bin/env python3
"""`status` must show the running members of a halted council whose log is an hour ahead. The control has no clock offset."""
from runbooks_harness import *

create_council()
start_member(*range(4), clock_offset=0 if IS_CONTROL else 3607)
require_condition(wait_until_ready() and request_pump_start().returncode == 0, "the council does not decide")
for process in members.values():
    set_clock_offset(process, 0)
stop_member(2, 3)
time.sleep(8)
require_condition(all(fetch_path(member_id, "readyz")[0] == 503 for member_id in (0, 1)), "members 0 and 1 do not answer /readyz with 503")
exit_with_bug_if(re.search(r"^\s*[01]\s+\w+\s+unreachable", print_status().stdout, re.M), "status reports a running member as unreachable")

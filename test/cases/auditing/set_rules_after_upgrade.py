#!/usr/bin/env python3
"""Three members of 263f522 are upgraded while the fourth is down. `set-rules 4` must be pending as soon as they are ready. CONTROL=1 waits 5 s first."""
from auditing_helpers import *

PREVIOUS_PROGRAM = os.path.join(os.environ.get("PREVIOUS_RELEASE_DIRECTORY", BINARY_DIRECTORY + "/263f522"), "bulwark")
start_test_council(program=PREVIOUS_PROGRAM)
rotate_keys(0, 1, 2)
stop_member(3)
for member_id in range(3):
    stop_member(member_id)
    start_member(member_id)
    require_condition(wait_until_ready(), f"the members are not ready after the upgrade of member {member_id}")
time.sleep(5 if IS_CONTROL else 0)
proposal = print_result(run_bulwark("governance", "set-rules", 4, key="admin-0"))
time.sleep(3)
print_status()
exit_with_bug_if(proposal.returncode != 5, "`set-rules 4` is not pending, although a quorum runs the new program")

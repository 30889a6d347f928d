#!/usr/bin/env python3
"""The current `put-members` and `review` must rotate the keys of members that run 263f522. With CONTROL=1 the members run the current program."""
from auditing_helpers import *

PREVIOUS_PROGRAM = os.path.join(os.environ.get("PREVIOUS_RELEASE_DIRECTORY", BINARY_DIRECTORY + "/263f522"), "bulwark")
start_test_council(program=BULWARK if IS_CONTROL else PREVIOUS_PROGRAM)
proposal = print_result(run_bulwark("governance", "put-members", *rotate_keys(0, 1, 2), "--json", key="admin-0"))
check_condition(proposal.returncode == 5, "the rotation is proposed")
if proposal.returncode == 5:
    check_condition("is in force." in approve_proposal(json.loads(proposal.stdout)["id"]).stderr and wait_until_ready(), "the rotation is in force")
exit_with_result()

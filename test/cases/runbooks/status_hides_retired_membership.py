#!/usr/bin/env python3
"""`status` and `doctor` must not report a lost quorum of a healthy council. The control gives them a current council.json."""
from runbooks_harness import *

start_test_council()
council_path = ENVIRONMENT["BULWARK_COUNCIL"] if IS_CONTROL else shutil.copy(ENVIRONMENT["BULWARK_COUNCIL"], "old-council.json")
for member_id in range(3):
    name = f"new-{member_id}"
    request_id = propose_members(generate_member(name, member_id, 4 + member_id, name))
    initialize_member(name)
    start_member(name)
    require_condition("is in force." in approve_proposal(request_id).stderr, f"member {member_id} is not replaced")
    stop_member(member_id)
    require_condition(wait_until_ready(), f"{name} is not ready")
    run_bulwark("council", "update", expected_code=0)
require_condition(request_pump_start().returncode == 0, "the council does not decide")
results = [print_result(run_bulwark(command, key="admin-2", BULWARK_COUNCIL=council_path)) for command in ("status", "doctor")]
outputs = [result.stdout + result.stderr for result in results]
exit_with_bug_if(any("4 of 4 members are voting" not in output and "is retired" not in output for output in outputs),
                 "all 4 members vote, but the output reports a lost quorum and does not say that membership 0 is retired")

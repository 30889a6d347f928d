#!/usr/bin/env python3
"""Expected: a forbid on `approval.redeem` that tests the requester's role denies the redemption, or `policy check` reports it.
Actual: it is never satisfied, and no command warns. CONTROL=1 tests the requester's name."""
from governance_helpers import *

CONDITION = '== Principal::"eng-0000"' if IS_CONTROL else 'in Role::"engineer"'
PERMITS = '''@id("pump") permit (principal, action == Action::"pump.start", resource);
@id("redeem") permit (principal in Role::"device", action == Action::"approval.redeem", resource);
'''
FORBID = '@id("hold") forbid (principal, action == Action::"approval.redeem", resource) when { Request::"current".requester %s };' % CONDITION

start_council(PERMITS)
request_approval("--out", "approval.cert", expected_code=0)
check = run_bulwark("policy", "check", write_text("next.cedar", PERMITS + FORBID), "--key", f"{COUNCIL_DIRECTORY}/keys/admin-0")
if check.returncode == 1 or '"hold"' in check.stdout + check.stderr:
    check_result(not IS_CONTROL, f"policy check reports: {check.stdout}{check.stderr}")
    exit_with_result()
require_governance("set-policy", "next.cedar")
redemption = run_json("redeem", "approval.cert", key="device-0")
check_result(redemption["outcome"] == "denied", f"the redemption is {redemption['outcome']}; policy check printed {check.stdout + check.stderr!r}")
exit_with_result()

#!/usr/bin/env python3
"""Expected: after a suspension, the unused approvals that the principal reviewed cannot be redeemed.
Actual: they can, if the decision's `reviewers` omits the principal. CONTROL=1 makes each review fill a required role."""
from governance_helpers import *

POLICY = '''@id("rotate") @reviewers("1 engineer, 1 manager") permit (principal, action == Action::"key.rotate", resource);
@id("push") permit (principal, action == Action::"firmware.push", resource);
@id("push-frozen") @reviewers("2 engineer") permit (principal, action == Action::"firmware.push", resource) when { resource.frozen };
@id("start") @freeze("start") permit (principal, action == Action::"freeze.start", resource);
@id("end") @freeze("end") permit (principal, action == Action::"freeze.end", resource);
@id("redeem") permit (principal in Role::"device", action == Action::"approval.redeem", resource);'''


def request_action(action, reviewers=()):
    request_id = run_json("request", "--action", action, "--resource", "rtu/east/0001", expected_code=5 if reviewers else 0)["id"]
    for reviewer in reviewers:
        require_condition(review_request("eng-0000", request_id, reviewer)["outcome"] == "accepted", f"the review of {reviewer} is not accepted")
    return request_id


start_council(POLICY)
request_ids = {"surplus review": request_action("key.rotate", ["eng-0002"] * (not IS_CONTROL) + ["eng-0001", "manager-0"])}
request_action("freeze.start")
request_ids["only review"] = request_action("firmware.push", ["eng-0001"] + ["eng-0002"] * IS_CONTROL)
request_action("freeze.end")
approvals = {name: run_json("get", "--id", request_id, "--wait", "--out", request_id, expected_code=0) for name, request_id in request_ids.items()}
run_bulwark("governance", "suspend", "eng-0001", key="admin-0", expected_code=0)
for name, approval in approvals.items():
    redemption = run_json("redeem", approval["id"], key="device-0")
    check_result(redemption["reason"] == "requester_inactive",
                 f"{name} by the suspended eng-0001: reviewers is {approval.get('reviewers', [])}, and the redemption is {redemption['outcome']}")
exit_with_result()

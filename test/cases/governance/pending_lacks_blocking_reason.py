#!/usr/bin/env python3
"""Expected: `get` has a `blocking_reason` for a pending request that the next approval would deny.
Actual: it has none for a lease, a quota, a lockout or a change that no longer applies. CONTROL=1 leaves those causes out."""
from governance_helpers import *

POLICY = '''@id("push") @reviewers("1 engineer") @quota("1 per 1h by resource") permit (principal, action == Action::"firmware.push", resource);
@id("lease") @lease("acquire") permit (principal, action == Action::"lease.acquire", resource);'''


def request_push(resource):
    return run_json("request", "--action", "firmware.push", "--resource", resource, expected_code=5)["id"]


def propose_change(*arguments):
    return run_json("governance", *arguments, key="admin-0", expected_code=5)["id"]


def check_prediction(request_id, principal, reviewer):
    before = get_request(request_id, principal)
    review_request(principal, request_id, reviewer)
    after = get_request(request_id, principal)
    check_result((after["outcome"] == "denied") == ("blocking_reason" in before), f"{format_status(before)}, and after one approval {format_status(after)}")


start_council(POLICY)
request_ids = [request_push("rtu/east/0001"), request_push("rtu/east/0002")]
proposal_ids = [propose_change("set-threshold", 3), propose_change("put-principal", "admin-2", "--role", "auditor")]
if not IS_CONTROL:
    run_bulwark("request", "--action", "lease.acquire", "--resource", "rtu/east/0001", key="eng-0002", expected_code=0)
    review_request("eng-0000", request_push("rtu/east/0002"), "eng-0001")
    require_governance("revoke", "admin-2")
for request_id in request_ids:
    check_prediction(request_id, "eng-0000", "eng-0001")
for proposal_id in reversed(proposal_ids):  # a threshold of 3 would make the other proposal need two approvals
    check_prediction(proposal_id, "admin-0", "admin-1")
exit_with_result()

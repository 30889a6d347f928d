#!/usr/bin/env python3
"""A request and a proposal have enough reviews under 263f522 (in that subdirectory of the programs), which waits for another review.
Expected: they are decided at the switch to rules version 4, or by a review. Actual: a later, unrelated governance change approves both.
CONTROL=1 upgrades before the requests, so the resumption decides them."""
from governance_helpers import *


def apply_with_two_reviewers(*arguments):
    proposal_id = run_json("governance", *arguments, key="admin-0", expected_code=5)["id"]
    for reviewer in ("admin-1", "admin-2"):
        review_request("admin-0", proposal_id, reviewer)
    require_condition(get_request(proposal_id, "admin-0")["outcome"] == "accepted", f"governance {arguments[0]} was not accepted")


def get_outcomes():
    time.sleep(5)
    return {"request": get_request(request_id)["outcome"], "proposal": get_request(proposal_id, "admin-0")["outcome"]}


harness.BULWARK = PREVIOUS_PROGRAM
start_council()
if IS_CONTROL:
    upgrade_council()
for name in ("eng-0001", "manager-0"):
    require_governance("put-principal", name, "--role", "engineer", "--role", "admin")
require_governance("set-threshold", 3)
request_id = request_review()["id"]
proposal_id = run_json("governance", "put-principal", "responder-0", "--role", "admin", key="admin-0", expected_code=5)["id"]
review_request("eng-0000", request_id, "eng-0001")
review_request("admin-0", proposal_id, "eng-0001")
run_bulwark("governance", "suspend", "eng-0001", key="admin-0", expected_code=0)
review_request("eng-0000", request_id, "eng-0002")
review_request("admin-0", proposal_id, "admin-1")
apply_with_two_reviewers("resume", "eng-0001")
if not IS_CONTROL:
    upgrade_council()
outcomes_before = get_outcomes()
apply_with_two_reviewers("put-resource", "pump/west/0009", "--attribute", "site=west")
outcomes_after = get_outcomes()
run_bulwark("audit", "replay", "--full", key="auditor-0", expected_code=0)
check_result(outcomes_before == outcomes_after, f"before an unrelated put-resource: {outcomes_before}; after it: {outcomes_after}")
exit_with_result()

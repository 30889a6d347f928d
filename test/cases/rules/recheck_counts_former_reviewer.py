#!/usr/bin/env python3
"""A request has one of two approvals, and its approver loses the role, or (CHANGE=forbid) falls under a forbid on reviews. Then a policy drops
@reviewers. Expected: the request waits for an approval that counts. Actual: it is approved. CONTROL=1 suspends the approver instead."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *

POLICY = '''@id("push") %s permit (principal in Role::"engineer", action == Action::"firmware.push", resource);
@id("excluded") forbid (principal, action == Action::"approval.review", resource) when { principal has is_excluded };'''

start_council(POLICY % '@reviewers("2 engineer")')
request_id = request_review()["id"]
review_request("eng-0000", request_id, "eng-0001")
if IS_CONTROL:
    run_bulwark("governance", "suspend", "eng-0001", key="admin-0", expected_code=0)
elif os.environ.get("CHANGE") == "forbid":
    require_governance("put-principal", "eng-0001", "--role", "engineer", "--attribute", "is_excluded=true")
else:
    require_governance("put-principal", "eng-0001")
require_condition(not get_request(request_id).get("reviews"), "get still counts the review")
require_governance("set-policy", write_text("relaxed.cedar", POLICY % ""))
wait_until(lambda: get_request(request_id)["outcome"] != "pending", 7)
outcome = get_request(request_id)["outcome"]
check_result(outcome == "pending", f"the request without a counted approval is {outcome}, expected pending")
exit_with_result()

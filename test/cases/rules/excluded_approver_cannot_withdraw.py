#!/usr/bin/env python3
"""An approver falls under a forbid on reviews, or (CHANGE=role) loses the role, and then denies the request. A second principal approves, and the
first is restored. Expected: the request is denied. Actual: the denial fails, and the request is approved. CONTROL=1 does not exclude the approver."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *

start_council('''@id("push") @reviewers("2 engineer") permit (principal in Role::"engineer", action == Action::"firmware.push", resource);
@id("excluded") forbid (principal, action == Action::"approval.review", resource) when { principal has is_excluded };''')
request_id = request_review()["id"]
review_request("eng-0000", request_id, "eng-0001")
if not IS_CONTROL:
    require_governance("put-principal", "eng-0001", *([] if os.environ.get("CHANGE") == "role" else ["--role", "engineer", "--attribute", "is_excluded=true"]))
review_command = ("review", "--principal", "eng-0000", "--id", request_id, "--yes")
denial = run_bulwark(*review_command, "--deny", key="eng-0001")
run_bulwark(*review_command, "--approve", key="eng-0002")
require_governance("put-principal", "eng-0001", "--role", "engineer")
wait_until(lambda: get_request(request_id)["outcome"] != "pending", 7)
outcome = get_request(request_id)["outcome"]
check_result(denial.returncode == 0 and outcome == "denied", f"the denial exits {denial.returncode}, and the request is {outcome}, expected 0 and denied")
exit_with_result()

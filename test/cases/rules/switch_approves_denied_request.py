#!/usr/bin/env python3
"""Under 263f522 (in that subdirectory of the programs) a relaxed policy makes a request's one approval enough. While one member is not upgraded, its
approver denies it, and the refusal says "deny it under version 4". Expected: that advice works, or is not given. Actual: the switch to
version 4 approves the request first. CONTROL=1 leaves the policy unchanged."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *

POLICY = '''@id("push") @reviewers("%d engineer") permit (principal in Role::"engineer", action == Action::"firmware.push", resource);
@id("redeem") permit (principal in Role::"device", action == Action::"approval.redeem", resource);'''


def deny_request():
    return run_bulwark("review", "--principal", "eng-0000", "--id", request_id, "--deny", "--yes", key="eng-0001")


harness.BULWARK = PREVIOUS_PROGRAM
start_council(POLICY % 2)
request_id = request_review()["id"]
review_request("eng-0000", request_id, "eng-0001")
if not IS_CONTROL:
    require_governance("set-policy", write_text("relaxed.cedar", POLICY % 1))
harness.BULWARK = BULWARK
for process in members.values():
    stop_process(process)
start_members([0, 1, 2])
early_denial = deny_request()
require_condition(early_denial.returncode == (3 if IS_CONTROL else 1), f"the denial under version 3 exits {early_denial.returncode}")
start_members([3])
require_condition(wait_until(lambda: run_json("status").get("rules_version", 0) >= 4), "rules version 4 is not in force")
if IS_CONTROL or "deny it under version 4" in early_denial.stderr:
    time.sleep(3)
    exit_code, outcome = deny_request().returncode, get_request(request_id)["outcome"]
    check_result(outcome == "denied", f"the denial under version 4 exits {exit_code} and the request is {outcome}, expected 0 and denied")
exit_with_result()

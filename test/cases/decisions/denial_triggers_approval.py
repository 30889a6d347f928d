#!/usr/bin/env python3
"""`review --deny` must never make the council approve a request, even if its approvals are already enough.
The council decides most such requests by itself, so a freeze holds the action back, and the proposal changes the membership.
CONTROL=1 leaves out the denier's earlier approval."""
from harness import *

IS_CONTROL = os.environ.get("CONTROL") == "1"
RESOURCE_OPTIONS = ("--resource", "rtu/north/0001")


def require_outcome(report, expected_outcome, description):
    if report.get("outcome") != expected_outcome:
        print(f"SETUP ERROR: {description} has the outcome {report.get('outcome')}, expected {expected_outcome}")
        sys.exit(2)


start_council()
pending = run_json("request", "--action", "firmware.push", *RESOURCE_OPTIONS, expected_code=5)
if not IS_CONTROL:
    require_outcome(review_request("eng-0000", pending["id"], "eng-0001"), "accepted", "the first review")
run_bulwark("governance", "suspend", "eng-0001", key="admin-0", expected_code=0)
require_outcome(review_request("eng-0000", pending["id"], "eng-0002"), "accepted", "the second review")
run_bulwark("request", "--action", "freeze.start", *RESOURCE_OPTIONS, key="manager-0", expected_code=0)
require_outcome(apply_governance("resume", "eng-0001"), "accepted", "resume")
time.sleep(3)  # for the blocks that examine the pending requests
run_bulwark("request", "--action", "freeze.end", *RESOURCE_OPTIONS, key="manager-0", expected_code=0)
require_outcome(run_json("get", "--id", pending["id"]), "pending", "the request before the denial")
review_request("eng-0000", pending["id"], "eng-0001", "--deny")
decision = run_json("get", "--id", pending["id"])
check_condition(decision["outcome"] == "denied", f"after `review --deny` the request is {decision['outcome']}")

require_outcome(apply_governance("set-threshold", 3), "accepted", "set-threshold 3")
member_directory = COUNCIL_DIRECTORY + "/members/03"
run_bulwark("member", "rotate", "--dir", member_directory, expected_code=0)
proposal = run_json("governance", "put-members", member_directory + "/member.json", key="admin-0", expected_code=5)
if not IS_CONTROL:
    require_outcome(review_request("admin-0", proposal["id"], "admin-1"), "accepted", "the proposal's first review")
require_outcome(review_request("admin-0", apply_governance("set-threshold", 2)["id"], "admin-2"), "accepted", "the last review of set-threshold 2")
require_outcome(run_json("get", "--id", proposal["id"], key="admin-0"), "pending", "the proposal before the denial")
review_request("admin-0", proposal["id"], "admin-1", "--deny")
decision = run_json("get", "--id", proposal["id"], key="admin-0")
check_condition(decision["outcome"] == "pending", f"after `review --deny` the proposal is {decision['outcome']}")
sys.exit(1 if failures else 0)

#!/usr/bin/env python3
"""Expected: under rules version 5, a suspension stops every unused approval that the principal reviewed.
Actual: it does not stop one from 263f522 (in that subdirectory of the programs) that omits the principal. CONTROL=1 upgrades before the last reviews."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *

POLICY = '''@id("rotate") @reviewers("1 engineer, 1 manager") permit (principal, action == Action::"key.rotate", resource);
@id("push") permit (principal, action == Action::"firmware.push", resource);
@id("push-frozen") @reviewers("1 engineer") permit (principal, action == Action::"firmware.push", resource) when { resource.frozen };
@id("start") @freeze("start") permit (principal, action == Action::"freeze.start", resource);
@id("end") @freeze("end") permit (principal, action == Action::"freeze.end", resource);
@id("redeem") permit (principal in Role::"device", action == Action::"approval.redeem", resource);'''
RESOURCE_OPTIONS = ("--resource", "rtu/east/0001")


def request_action(action, options=RESOURCE_OPTIONS, expected_code=5):
    return run_json("request", "--action", action, *options, expected_code=expected_code)["id"]


def approve_request(name, reviewer):
    require_condition(review_request("eng-0000", request_ids[name], reviewer)["outcome"] == "accepted", f"{name}: the review of {reviewer} is not accepted")


harness.BULWARK = PREVIOUS_PROGRAM
start_council(POLICY)
request_ids = {"surplus review": request_action("key.rotate"),
               "surplus review of a fleet": request_action("key.rotate", ("--resources-file", write_text("fleet.txt", "rtu/east/0001\nrtu/east/0002\n")))}
for name in request_ids:
    approve_request(name, "eng-0002")
    approve_request(name, "eng-0001")
request_action("freeze.start", expected_code=0)
request_ids["only review"] = request_action("firmware.push")
request_action("freeze.end", expected_code=0)
if IS_CONTROL:
    upgrade_council()
for name in request_ids:
    approve_request(name, "eng-0001" if name == "only review" else "manager-0")
if not IS_CONTROL:
    upgrade_council()
require_condition(wait_until(lambda: run_json("status").get("rules_version", 0) >= 5), "rules version 5 is not in force")
approvals = {name: run_json("get", "--id", request_id, "--out", request_id, expected_code=0) for name, request_id in request_ids.items()}
run_bulwark("governance", "suspend", "eng-0001", key="admin-0", expected_code=0)
for name, approval in approvals.items():
    redemption = run_json("redeem", *RESOURCE_OPTIONS, approval["id"], key="device-0")
    check_result(redemption["reason"] == "requester_inactive",
                 f"{name} by the suspended eng-0001: reviewers is {approval.get('reviewers', [])}, and the redemption is {redemption['outcome']}")
exit_with_result()

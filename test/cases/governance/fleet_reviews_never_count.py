#!/usr/bin/env python3
"""Expected: a fleet is decided once both of its required approvals are accepted.
Actual: it stays pending if the reviewers have a list attribute that the requester lacks. CONTROL=1 gives them a list of one item."""
from governance_helpers import *

POLICY = '''@id("push") @reviewers("2 engineer") permit (principal in Role::"engineer", action == Action::"firmware.push", resource);
@id("own-units") forbid (principal, action == Action::"approval.review", resource)
when { principal has maintained_units && principal.maintained_units.contains(resource.path) };'''
RESOURCE_COUNT, ITEM_COUNT = 700, 1 if IS_CONTROL else 100

start_council(POLICY)
attributes = json.dumps({"maintained_units": [f"rtu/west/{index:04}" for index in range(ITEM_COUNT)]})
for reviewer in ("eng-0001", "eng-0002"):
    require_governance("put-principal", reviewer, "--role", "engineer", "--attribute-json", attributes)
fleet_path = write_text("fleet.txt", "".join(f"rtu/east/{index:04}\n" for index in range(RESOURCE_COUNT)))
request_id = run_json("request", "--action", "firmware.push", "--resources-file", fleet_path, expected_code=5)["id"]
for reviewer in ("eng-0001", "eng-0002"):
    run_bulwark("review", "--principal", "eng-0000", "--id", request_id, "--approve", "--yes", key=reviewer, expected_code=0)
report = get_request(request_id)
check_result(report["outcome"] == "approved", f"with {len(report['reviews'])} counted approvals of 2: {format_status(report)}")
exit_with_result()

#!/usr/bin/env python3
"""A fleet of a critical and an ordinary resource is reviewed under 27bbcc9 (in that subdirectory of the programs). After the switch to
rules version 4 its reviewer is suspended. Expected: no resource is redeemed, as for the same fleet approved after the switch.
Actual: the ordinary resource is redeemed. CONTROL=1 makes both resources critical."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *

POLICY = '''@id("push") @validity("1h") permit (principal in Role::"engineer", action == Action::"firmware.push", resource);
@id("critical") @reviewers("1 engineer") permit (principal in Role::"engineer", action == Action::"firmware.push", resource)
when { resource has is_critical && resource.is_critical };
@id("redeem") permit (principal in Role::"device", action == Action::"approval.redeem", resource);'''
RESOURCES = ("rtu/east/0001", "rtu/west/0001")


def approve_fleet(path):
    request_id = run_json("request", "--action", "firmware.push", "--resources-file", write_text("fleet.txt", "\n".join(RESOURCES)), expected_code=5)["id"]
    review_request("eng-0000", request_id, "eng-0001")
    run_bulwark("get", "--id", request_id, "--out", path, expected_code=0)


harness.BULWARK = os.path.join(BINARY_DIRECTORY, "27bbcc9", "bulwark")
start_council(POLICY)
require_governance("put-resource", "rtu" if IS_CONTROL else "rtu/east", "--attribute", "is_critical=true")
approve_fleet("old.cert")
upgrade_council()
approve_fleet("new.cert")
run_bulwark("governance", "suspend", "eng-0001", key="admin-0", expected_code=0)
for path in ("new.cert", "old.cert"):
    for resource in RESOURCES:
        exit_code = run_bulwark("exec", "--action", "firmware.push", "--resource", resource, path, "--", "true", key="device-0").returncode
        check_result(exit_code == 3, f"exec of {path} for {resource} exits {exit_code} while its reviewer is suspended, expected 3")
exit_with_result()

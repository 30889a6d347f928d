#!/usr/bin/env python3
"""A fleet is reviewed under 27bbcc9 (in that subdirectory of the programs). After the switch to rules version 4 a reviewer is suspended, which
blocks it. Then the requester gets another role, or (CHANGE=resource) a resource another attribute. Expected: the fleet stays blocked, as a
single approval does. Actual: it is redeemed. CONTROL=1 changes another principal or resource."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *

POLICY = '''@id("push") @validity("1h") permit (principal in Role::"engineer", action == Action::"firmware.push", resource);
@id("critical") @reviewers("1 engineer") permit (principal in Role::"engineer", action == Action::"firmware.push", resource)
when { resource has is_critical && resource.is_critical };
@id("redeem") permit (principal in Role::"device", action == Action::"approval.redeem", resource);'''


def approve_firmware_push(path, *options):
    request_id = run_json("request", "--action", "firmware.push", *options, expected_code=5)["id"]
    review_request("eng-0000", request_id, "eng-0001")
    run_bulwark("get", "--id", request_id, "--out", path, expected_code=0)


def run_device_command(path):
    return run_bulwark("exec", "--action", "firmware.push", "--resource", "rtu/east/0001", path, "--", "true", key="device-0").returncode


harness.BULWARK = os.path.join(BINARY_DIRECTORY, "27bbcc9", "bulwark")
start_council(POLICY)
require_governance("put-resource", "rtu/east", "--attribute", "is_critical=true")
approve_firmware_push("single.cert", "--resource", "rtu/east/0001")
approve_firmware_push("fleet.cert", "--resources-file", write_text("fleet.txt", "rtu/east/0001\nrtu/east/0002\n"))
upgrade_council()
run_bulwark("governance", "suspend", "eng-0001", key="admin-0", expected_code=0)
require_condition(run_device_command("fleet.cert") == 3, "the suspension does not block the fleet")
if os.environ.get("CHANGE") == "resource":
    require_governance("put-resource", "rtu/west" if IS_CONTROL else "rtu/east", "--attribute", "is_critical=false")
else:
    require_governance("put-principal", "eng-0002" if IS_CONTROL else "eng-0000", "--role", "manager")
for path in ("single.cert", "fleet.cert"):
    exit_code = run_device_command(path)
    check_result(exit_code == 3, f"exec of {path} exits {exit_code} while its reviewer is suspended, expected 3")
exit_with_result()

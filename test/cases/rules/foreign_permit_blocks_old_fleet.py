#!/usr/bin/env python3
"""An engineer's fleet needs no review under 263f522 (in that subdirectory of the programs). Only contractors need a supervisor. One of its
resources is registered before the switch to rules version 4, and a supervisor is suspended after it. Expected: each resource is redeemed.
Actual: each gets requester_inactive. CONTROL=1 gives the contractors' permit another action."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *

POLICY = '''@id("push") @validity("1h") permit (principal in Role::"engineer", action == Action::"firmware.push", resource);
@id("contractor") @reviewers("1 supervisor") permit (principal in Role::"contractor", action == Action::"%s", resource);
@id("redeem") permit (principal in Role::"device", action == Action::"approval.redeem", resource);'''
RESOURCES = ("rtu/east/0001", "rtu/west/0001")

harness.BULWARK = PREVIOUS_PROGRAM
start_council(POLICY % ("pump.start" if IS_CONTROL else "firmware.push"))
require_governance("put-principal", "eng-0001", "--role", "supervisor")
run_bulwark("request", "--action", "firmware.push", "--resources-file", write_text("fleet.txt", "\n".join(RESOURCES)), "--out", "old.cert", expected_code=0)
require_governance("put-resource", RESOURCES[0], "--attribute", "vendor=acme")
upgrade_council()
run_bulwark("governance", "suspend", "eng-0001", key="admin-0", expected_code=0)
for resource in RESOURCES:
    result = run_bulwark("exec", "--action", "firmware.push", "--resource", resource, "old.cert", "--", "true", key="device-0")
    check_result(result.returncode == 0, f"exec for {resource} exits {result.returncode}, expected 0: {result.stderr}")
exit_with_result()

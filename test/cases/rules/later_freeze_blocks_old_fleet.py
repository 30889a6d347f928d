#!/usr/bin/env python3
"""The policy asks for a reviewer only during a freeze. A fleet is approved without one under 263f522 (in that subdirectory of the programs).
After the switch to rules version 4 an unrelated manager is suspended, and a freeze starts. Expected: the fleet stays redeemable, as a single
approval does. Actual: requester_inactive, naming the manager as a reviewer. CONTROL=1 starts no freeze."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *

POLICY = '''@id("push") @validity("1h") permit (principal in Role::"engineer", action == Action::"firmware.push", resource);
@id("frozen") @reviewers("1 manager") permit (principal in Role::"engineer", action == Action::"firmware.push", resource) when { resource.frozen };
@id("start") @freeze("start") permit (principal, action == Action::"freeze.start", resource);
@id("redeem") permit (principal in Role::"device", action == Action::"approval.redeem", resource);'''

harness.BULWARK = PREVIOUS_PROGRAM
start_council(POLICY)
run_bulwark("request", "--action", "firmware.push", "--resource", "rtu/east/0001", "--out", "single.cert", expected_code=0)
run_bulwark("request", "--action", "firmware.push", "--resources-file", write_text("fleet.txt", "rtu/east/0001\nrtu/east/0002\n"),
            "--out", "fleet.cert", expected_code=0)
upgrade_council()
run_bulwark("governance", "suspend", "manager-0", key="admin-0", expected_code=0)
if not IS_CONTROL:
    run_bulwark("request", "--action", "freeze.start", "--resource", "rtu", key="eng-0001", expected_code=0)
for path in ("single.cert", "fleet.cert"):
    result = run_bulwark("exec", "--action", "firmware.push", "--resource", "rtu/east/0001", path, "--", "true", key="device-0")
    check_result(result.returncode == 0, f"exec of {path} exits {result.returncode}, expected 0: {result.stderr[-200:]!r}")
exit_with_result()

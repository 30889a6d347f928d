#!/usr/bin/env python3
"""A forbid tests resource.frozen == "true", which is never true. Expected: `policy check` and the proposal's dry run exit 1, or the
forbid applies. Actual: neither finds a problem, and a frozen resource is approved. CONTROL=1 compares with true."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *

PERMITS = '''permit (principal in Role::"engineer", action == Action::"pump.start", resource);
@freeze("start") permit (principal in Role::"engineer", action == Action::"freeze.start", resource);'''
FORBID = 'forbid (principal, action == Action::"pump.start", resource) when { resource.frozen == %s };' % ("true" if IS_CONTROL else '"true"')

start_council(PERMITS)
require_governance("put-resource", "pump/east/0001")
path = write_text("next.cedar", PERMITS + FORBID)
exit_codes = [run_bulwark(*command, "--key", COUNCIL_DIRECTORY + "/keys/admin-0").returncode
              for command in (("policy", "check", path), ("governance", "set-policy", path, "--dry-run"))]
if IS_CONTROL or exit_codes != [1, 1]:
    require_governance("set-policy", path)
    run_bulwark("request", "--action", "freeze.start", "--resource", "pump", expected_code=0)
    outcome = request_approval()["outcome"]
    check_result(outcome == "denied", f"the checks exit {exit_codes}, and the request for a frozen resource is {outcome}")
exit_with_result()

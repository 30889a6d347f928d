#!/usr/bin/env python3
"""A forbid compares a string attribute with an integer, and then reads resource.critical. A proposal removes that attribute. Expected: its dry run
exits 1. Actual: it finds no problem, and the request then gets policy_error. CONTROL=1 makes the first attribute an integer."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *

start_council('''permit (principal in Role::"engineer", action == Action::"pump.start", resource in Resource::"pump");
forbid (principal, action == Action::"pump.start", resource in Resource::"pump") when { resource.zone == 7 || resource.critical };''')
proposal = ("put-resource", "pump/east/0001", "--attribute", "zone=3" if IS_CONTROL else "zone=harbor")
proposal_id = run_json("governance", *proposal, "--attribute", "critical=false", "--ignore-problems", key="admin-0", expected_code=5)["id"]
run_bulwark("review", "--principal", "admin-0", "--id", proposal_id, "--approve", "--yes", "--ignore-problems", key="admin-1", expected_code=0)
require_condition(request_approval()["outcome"] == "approved", "the request is not approved before the proposal")
exit_code = run_bulwark("governance", *proposal, "--dry-run", key="admin-0").returncode
require_governance(*proposal)
require_condition(request_approval()["reason"] == "policy_error", "the proposal does not make the policy fail")
check_result(exit_code == 1, f"the dry run of a proposal that causes policy_error exits {exit_code}, expected 1")
exit_with_result()

#!/usr/bin/env python3
"""A forbid tests resource.critical == true, and a CSV file has "yes" in the untyped column critical. Expected: the dry run exits 1, as for
"true" or "1". Actual: it finds no problem, and after the import the forbidden action is approved. CONTROL=1 writes "true"."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *

start_council('''permit (principal in Role::"engineer", action == Action::"pump.start", resource in Resource::"pump");
forbid (principal, action == Action::"pump.start", resource in Resource::"pump") when { resource has critical && resource.critical == true };''')
write_text("pumps.csv", f"resource,critical\npump/east/0001,{'true' if IS_CONTROL else 'yes'}\n")
exit_code = run_bulwark("governance", "import", "pumps.csv", "--dry-run", key="admin-0").returncode
check_result(exit_code == 1, f"the dry run exits {exit_code}, expected 1")
if exit_code == 5:
    require_governance("import", "pumps.csv")
    print("policy check exits", run_bulwark("policy", "check", "genesis.cedar", "--key", COUNCIL_DIRECTORY + "/keys/admin-0").returncode)
    print("the request is", request_approval()["outcome"])
exit_with_result()

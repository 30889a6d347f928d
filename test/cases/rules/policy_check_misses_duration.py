#!/usr/bin/env python3
"""A forbid compares the request's time with duration("18h"), without .toTime(). Expected: set-policy refuses it.
Actual: it is installed, and every request is denied with policy_error. CONTROL=1 compares with the integer 18."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *

PERMIT = 'permit (principal in Role::"engineer", action == Action::"pump.start", resource);\n'
FORBID = 'forbid (principal, action == Action::"pump.start", resource) when { Request::"current".time > %s };'

start_council(PERMIT)
result = run_bulwark("governance", "set-policy", write_text("next.cedar", PERMIT + FORBID % ("18" if IS_CONTROL else 'duration("18h")')), "--json", key="admin-0")
check_result(result.returncode == 1, f"set-policy exits {result.returncode}, expected 1")
if result.returncode == 5:
    review_request("admin-0", json.loads(result.stdout)["id"], "admin-1")
reason = request_approval()["reason"]
check_result(reason == "permitted", f"a request has the reason {reason}, expected permitted")
exit_with_result()

#!/usr/bin/env python3
"""Expected: after a signal ends a command that has acted, `exec` does not exit with one of its codes for "did not run" (1 to 4).
Actual: it exits 1. CONTROL=1 has the command exit with code 137 itself."""
from connectors_helpers import *

start_council()
request_approval("--out", "approval.cert", expected_code=0)
result = run_bulwark("exec", *PUMP, "approval.cert", "--", "sh", "-c", "touch acted; " + ("exit 137" if IS_CONTROL else "kill -KILL $$"), key="device-0")
require_condition(os.path.exists("acted"), f"the command did not run: {result.stderr}")
check_result(result.returncode not in range(5), f"exec exits {result.returncode} for a command that acted and was killed; its help gives 1 to 4 for one that did not run")
exit_with_result()

#!/usr/bin/env python3
"""Expected: a string parameter that the policy checked reaches the command, or `exec` refuses the approval.
Actual: a value with NUL is dropped, and the command runs with its default. CONTROL=1 leaves the NUL out."""
from connectors_helpers import *

start_council("""
permit (principal in Role::"engineer", action == Action::"pump.start", resource) when { context.mode like "test-*" };
permit (principal in Role::"device", action == Action::"approval.redeem", resource);
""")
request_approval(expected_code=3)
request_approval("--context", "mode=live", expected_code=3)
decision = request_approval("--context-json", json.dumps({"mode": "test-1" if IS_CONTROL else "test-1\0"}), "--out", "approval.cert")
require_condition(decision.get("outcome") != "unknown" and (not IS_CONTROL or decision.get("outcome") == "approved"), f"the request gave {decision}")
result = run_bulwark("exec", *PUMP, "approval.cert", "--", "sh", "-c", 'echo "${BULWARK_APPROVED_CONTEXT_MODE:-live}"', key="device-0")
require_condition(result.returncode != 4, result.stderr)
check_result(result.stdout.strip() != "live", f"exec exits {result.returncode}, and the command ran in mode {result.stdout.strip()!r}; the policy permits only test-*")
exit_with_result()

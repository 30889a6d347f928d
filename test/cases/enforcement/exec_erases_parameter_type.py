#!/usr/bin/env python3
"""A policy forbids the parameter force = true. A command under `exec` must not get that value from the string "true". CONTROL=1 requests the boolean."""
from http_mocks import *

POLICY = """
permit (principal in Role::"engineer", action == Action::"pump.start", resource);
forbid (principal, action == Action::"pump.start", resource) when { context.force == true };
permit (principal in Role::"device", action == Action::"approval.redeem", resource);
"""
FORCE = True if os.environ.get("CONTROL") == "1" else "true"

start_council(POLICY)
request_approval("--context", "force=true", expected_code=3)
decision = request_approval("--context-json", json.dumps({"force": FORCE}), "--out", "approval.cert")
result = run_bulwark("exec", "--action", "pump.start", "--resource", "pump/east/0001", "approval.cert", "--",
                     "sh", "-c", 'echo "$BULWARK_APPROVED_CONTEXT_FORCE"', key="device-0")
print(f"force = {json.dumps(FORCE)} is {decision['outcome']}, and `exec` exits {result.returncode}: {result.stderr.strip()}")
check_condition(result.stdout.strip() != "true", f"the command reads {result.stdout.strip()!r}, expected anything but the forbidden value")
sys.exit(1 if failures else 0)

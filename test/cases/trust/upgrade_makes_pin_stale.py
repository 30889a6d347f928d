#!/usr/bin/env python3
"""A device confirms its pin with the earlier release, and is upgraded. The membership is older than --max-pin-age. `exec` must run
the command, and refuses with "stale pin". CONTROL=1 confirms with the new program."""
from trust_helpers import *

PREVIOUS_PROGRAM = os.path.join(os.environ.get("PREVIOUS_RELEASE_DIRECTORY", BINARY_DIRECTORY + "/263f522"), "bulwark")
start_council()
time.sleep(11)
request_approval("--out", "approval.cert", expected_code=0)
if IS_CONTROL or os.path.exists(PREVIOUS_PROGRAM):
    subprocess.run([BULWARK if IS_CONTROL else PREVIOUS_PROGRAM, "council", "update"], env=ENVIRONMENT, check=True, capture_output=True)
else:
    os.utime(ENVIRONMENT["BULWARK_COUNCIL"])  # the earlier release's only record of a confirmation
result = run_bulwark("exec", "--max-pin-age", "10s", *PUMP, "approval.cert", "--", "true", key="device-0")
check_result(result.returncode == 0, f"exec exits {result.returncode} just after a confirmation, expected 0: {result.stderr}")
exit_with_result()

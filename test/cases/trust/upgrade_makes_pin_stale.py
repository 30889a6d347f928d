#!/usr/bin/env python3
"""A device confirms its pin with the earlier release, and is upgraded. The membership is older than --max-pin-age. `exec` may refuse
once, with an error that names the upgrade and `council update`, and must run the command after that update. CONTROL=1 confirms with the new program."""
from trust_helpers import *

PREVIOUS_PROGRAM = os.path.join(os.environ.get("PREVIOUS_RELEASE_DIRECTORY", BINARY_DIRECTORY + "/263f522"), "bulwark")
start_council()
time.sleep(11)
request_approval("--out", "approval.cert", expected_code=0)
if IS_CONTROL or os.path.exists(PREVIOUS_PROGRAM):
    subprocess.run([BULWARK if IS_CONTROL else PREVIOUS_PROGRAM, "council", "update"], env=ENVIRONMENT, check=True, capture_output=True)
else:
    os.utime(ENVIRONMENT["BULWARK_COUNCIL"])  # the earlier release's only record of a confirmation
EXEC_ARGUMENTS = ("exec", "--max-pin-age", "10s", *PUMP, "approval.cert", "--", "true")
result = run_bulwark(*EXEC_ARGUMENTS, key="device-0")
if result.returncode != 0 and not IS_CONTROL:
    check_result(all(text in result.stderr for text in ("`bulwark council update`", "after an upgrade")), f"the error must name the upgrade and its remedy: {result.stderr}")
    run_bulwark("council", "update", expected_code=0)
    result = run_bulwark(*EXEC_ARGUMENTS, key="device-0")
check_result(result.returncode == 0, f"exec exits {result.returncode} just after a confirmation, expected 0: {result.stderr}")
exit_with_result()

#!/usr/bin/env python3
"""Under the second release (27bbcc9, in that subdirectory of the programs), a reviewer's key is rotated after their review. After the upgrade,
a redemption of that approval must be denied. The control rotates no key, and expects it to be accepted."""
import harness
from harness import *

IS_CONTROL = os.environ.get("CONTROL") == "1"
harness.BULWARK = os.path.join(os.environ.get("PREVIOUS_RELEASE_DIRECTORY", BINARY_DIRECTORY + "/27bbcc9"), "bulwark")
start_council()
request_id = run_json("request", "--action", "firmware.push", "--resource", "rtu/east/0001", expected_code=5)["id"]
for reviewer in ("eng-0001", "eng-0002"):
    review_request("eng-0000", request_id, reviewer)
run_bulwark("get", "--id", request_id, "--out", "approval.cert", expected_code=0)
if not IS_CONTROL:
    run_bulwark("keygen", "new-key", "--no-passphrase", expected_code=0)
    apply_governance("rotate-key", "eng-0001", "--new", "new-key.pub")
for process in members.values():
    stop_process(process)
harness.BULWARK = BULWARK
start_members()
if not wait_until(lambda: run_json("status").get("rules_version", 0) >= 4):
    print("SETUP ERROR: rules version 4 is not in force")
    sys.exit(2)
result, expected_code = run_bulwark("redeem", "approval.cert", key="device-0"), 0 if IS_CONTROL else 3
check_condition(result.returncode == expected_code, f"redeem exits {result.returncode}, expected {expected_code}: {result.stdout[:100]!r}")
sys.exit(1 if failures else 0)

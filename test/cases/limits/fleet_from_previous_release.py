#!/usr/bin/env python3
"""A firmware push to a fleet is approved under the second release (27bbcc9, in that subdirectory of the programs). After the upgrade to the latest
rules version one of its reviewers is suspended. A redemption must be denied, as it is for a single approval of the same age.
CONTROL=1 approves the fleet after the upgrade."""
import harness
from harness import *

IS_CONTROL = os.environ.get("CONTROL") == "1"
PREVIOUS_PROGRAM = os.path.join(os.environ.get("PREVIOUS_RELEASE_DIRECTORY", BINARY_DIRECTORY + "/27bbcc9"), "bulwark")


def approve_firmware_push(path, *options):
    pending = run_json("request", "--action", "firmware.push", *options, expected_code=5)
    for reviewer in ("eng-0001", "eng-0002"):
        review_request("eng-0000", pending["id"], reviewer)
    run_bulwark("get", "--id", pending["id"], "--out", path, expected_code=0)
    return pending["id"]


def has_latest_rules():
    status = run_json("status")
    return status.get("rules_version", 0) > 2 and "rules_note" not in status


harness.BULWARK = PREVIOUS_PROGRAM
start_council()
fleet_options = ("--resources-file", write_text("fleet.txt", "rtu/east/0001\nrtu/east/0002\n"))
approve_firmware_push("single.cert", "--resource", "rtu/east/0003")
if not IS_CONTROL:
    fleet_id = approve_firmware_push("fleet.cert", *fleet_options)
for process in members.values():
    stop_process(process)
harness.BULWARK = BULWARK
start_members()
if not wait_until(has_latest_rules):
    print("SETUP ERROR: the latest rules version is not in force")
    sys.exit(2)
if IS_CONTROL:
    fleet_id = approve_firmware_push("fleet.cert", *fleet_options)
run_bulwark("redeem", "--resource", "rtu/east/0002", "fleet.cert", key="device-0", expected_code=0)
run_bulwark("governance", "suspend", "eng-0001", key="admin-0", expected_code=0)
run_bulwark("redeem", "single.cert", key="device-0", expected_code=3)
result = run_bulwark("exec", "--action", "firmware.push", "--resource", "rtu/east/0001", "fleet.cert", "--", "true", key="device-0")
check_condition(result.returncode == 3, f"exec of the fleet exits {result.returncode}, expected 3; get has blocking_reason {run_json('get', '--id', fleet_id).get('blocking_reason')}")
sys.exit(1 if failures else 0)

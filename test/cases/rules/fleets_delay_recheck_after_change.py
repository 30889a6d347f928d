#!/usr/bin/env python3
"""Expected: pending fleets do not delay the recheck of an action on one resource, which a resumption makes approvable "in the next blocks".
Actual: it waits one idle block for each older fleet with a review. CONTROL=1 leaves the fleets without reviews."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *

FLEET_COUNT, MAX_DELAY_SECONDS = 40, 12
POLICY = '''@id("push") @reviewers("1 engineer") permit (principal, action == Action::"firmware.push", resource);
@id("push-fleet") @reviewers("2 engineer") permit (principal, action == Action::"firmware.push", resource) when { Request::"current".resource_count > 1 };
@id("rotate") @reviewers("2 engineer") permit (principal, action == Action::"key.rotate", resource);'''

start_council(POLICY)
write_text("fleet.txt", "\n".join(f"rtu/east/{index}" for index in range(20)))
for _ in range(FLEET_COUNT):
    fleet_id = run_json("request", "--action", "firmware.push", "--resources-file", "fleet.txt", expected_code=5)["id"]
    if not IS_CONTROL:
        review_request("eng-0000", fleet_id, "eng-0001")
request_id = run_json("request", "--action", "key.rotate", "--resource", "hsm/east/0001", expected_code=5)["id"]
review_request("eng-0000", request_id, "eng-0001")
run_bulwark("governance", "suspend", "eng-0001", key="admin-0", expected_code=0)
review_request("eng-0000", request_id, "eng-0002")
require_governance("resume", "eng-0001")
started_at = time.monotonic()
wait_until(lambda: get_request(request_id)["outcome"] == "approved", 120)
delay_seconds = time.monotonic() - started_at
check_result(delay_seconds <= MAX_DELAY_SECONDS, f"the request stays pending for {delay_seconds:.0f} s after the resumption, expected at most {MAX_DELAY_SECONDS} s")
exit_with_result()

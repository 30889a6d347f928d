#!/usr/bin/env python3
"""A request has enough reviews once a freeze ends. Meanwhile another engineer requests a fleet of 16 resources every 2 s, which gets
one of two reviews and is cancelled 10 s later, so at most 6 are pending. Expected: the periodic recheck approves the request.
Actual: its cursor never returns to it, and it expires. CONTROL=1 keeps 6 such fleets pending, and requests no more."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *

POLICY = '''@id("push") @reviewers("1 engineer") @review_period("100s") permit (principal, action == Action::"firmware.push", resource);
@id("frozen") @reviewers("2 engineer") permit (principal, action == Action::"firmware.push", resource) when { resource.frozen };
@id("rotate") @reviewers("2 engineer") permit (principal, action == Action::"key.rotate", resource);
@id("start") @freeze("start") permit (principal, action == Action::"freeze.start", resource);
@id("end") @freeze("end") permit (principal, action == Action::"freeze.end", resource);'''
fleet_ids = []


def add_reviewed_fleet():
    fleet_ids.append(run_json("request", "--action", "key.rotate", "--resources-file", "fleet.txt", key="eng-0001", expected_code=5)["id"])
    review_request("eng-0001", fleet_ids[-1], "eng-0002")


def run_workload_step():
    if not IS_CONTROL:
        run_bulwark("cancel", "--id", fleet_ids.pop(0), key="eng-0001", expected_code=0)
        add_reviewed_fleet()
    time.sleep(2)


start_council(POLICY)
write_text("fleet.txt", "".join(f"hsm/{index}\n" for index in range(16)))
run_bulwark("request", "--action", "freeze.start", "--resource", "rtu", key="manager-0", expected_code=0)
request_id = run_json("request", "--action", "firmware.push", "--resource", "rtu/east/0001", expected_code=5)["id"]
review_request("eng-0000", request_id, "eng-0002")
for _ in range(6):
    add_reviewed_fleet()
for _ in range(4):
    run_workload_step()
run_bulwark("request", "--action", "freeze.end", "--resource", "rtu", key="manager-0", expected_code=0)
unblocked_at = time.time()
print("after the freeze:", format_status(get_request(request_id)))
while (report := get_request(request_id))["outcome"] == "pending":
    run_workload_step()
check_result(report["outcome"] == "approved", f"{time.time() - unblocked_at:.0f} s after the freeze: {format_status(report)}")
exit_with_result()

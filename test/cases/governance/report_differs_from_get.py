#!/usr/bin/env python3
"""Expected: `audit report --json` has the keys of `get` for the request and its outcome.
Actual: it lacks `urgent` and `reviewers`, so a stolen key's discounted review looks like those that decided. CONTROL=1 uses a request with neither key."""
from governance_helpers import *

start_council()
if IS_CONTROL:
    request_id = request_approval(expected_code=0)["id"]
else:
    request_id = run_json("request", "--action", "firmware.push", "--resource", "rtu/north/0001", "--urgent", expected_code=5)["id"]
    review_request("eng-0000", request_id, "eng-0001")
    run_bulwark("governance", "suspend", "eng-0001", key="admin-0", expected_code=0)
    for reviewer in "eng-0002", "manager-0":
        review_request("eng-0000", request_id, reviewer)
decision = run_json("get", "--id", request_id, expected_code=0)
row = run_json("audit", "report", "--action", decision["action"], key="auditor-0", expected_code=0)
print("reviews in the report:", [review["principal"] for review in row["reviews"]])
for field in "urgent", "reviewers":
    check_result((row.get(field) or None) == decision.get(field), f"{field} is {decision.get(field)} in get, and {row.get(field)} in the report")
exit_with_result()

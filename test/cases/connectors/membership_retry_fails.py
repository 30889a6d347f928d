#!/usr/bin/env python3
"""Expected: a retry of an accepted `put-members --id` gets ACCEPTED and exit 0.
Actual: exit 1, "request ID was already used for other content". CONTROL=1 retries while the proposal is pending."""
from connectors_helpers import *

start_council()
directory, request_id = COUNCIL_DIRECTORY + "/members/03", run_bulwark("new-id").stdout.strip()
run_bulwark("member", "rotate", "--dir", directory, expected_code=0)
time.sleep(3)
arguments = ["governance", "put-members", directory + "/member.json", "--id", request_id]
run_bulwark(*arguments, key="admin-0", expected_code=5)
if not IS_CONTROL:
    review_request("admin-0", request_id, "admin-1")
    time.sleep(3)
expected_code = 5 if IS_CONTROL else 0
run_bulwark("get", "--id", request_id, key="admin-0", expected_code=expected_code)
retry = run_bulwark(*arguments, key="admin-0")
check_result(retry.returncode == expected_code, f"get exits {expected_code}, and the retry exits {retry.returncode}: {retry.stderr.strip().splitlines()[-1:]}")
exit_with_result()

#!/usr/bin/env python3
"""Expected: an approver who has lost the role reads the request only while it is pending.
Actual: a `GetHistory` that overlaps the decision returns the approval's certificate. CONTROL=1 calls only after the decision."""
from signed_requests import *

from concurrent.futures import ThreadPoolExecutor

REQUEST_COUNT, MAX_INDEX_COUNT = 20, 64

start_council('@reviewers("1 engineer, 1 manager") permit (principal, action == Action::"firmware.push", resource);')
requests = [submit_request("eng-0000", "action", bytes(4) + encode_text("firmware.push") + encode_text("rtu/east/0001") + bytes(2)) for _ in range(REQUEST_COUNT)]
for _, target, _ in requests:
    for reviewer in "eng-0001", "eng-0002":
        submit_request(reviewer, "review", target + b"\x01")
require_governance("put-principal", "eng-0001")
headers = {"Authorization": run_bulwark("sign", "token", "--member", 0, key="eng-0001", expected_code=0).stdout.strip()}


def poll_history(index):
    """Returns the certificates of the last response that has any."""
    certificates, deadline = [], time.time() + 5
    while time.time() < deadline and (page := call_method("GetHistory", {"indexes": [index] * int(os.environ.get("INDEX_COUNT", MAX_INDEX_COUNT))}, headers).get("certificates")):
        certificates = page
    return certificates


def is_approval(encoded):
    with open("received.cert", "wb") as file:
        file.write(base64.b64decode(encoded))
    return run_bulwark("verify", "--action", "firmware.push", "--resource", "rtu/east/0001", "received.cert").returncode == 0


leak_count = 0
with ThreadPoolExecutor(1) as executor:
    for request_id, target, response in requests:
        future = None if IS_CONTROL else executor.submit(poll_history, response["summary"]["index"])
        time.sleep(0.03)
        submit_request("manager-0", "review", target + b"\x01")
        leak_count += any(map(is_approval, future.result() if future else poll_history(response["summary"]["index"])))
        run_bulwark("get", "--id", request_id, expected_code=0)
        run_bulwark("get", "--principal", "eng-0000", "--id", request_id, key="eng-0001", expected_code=1)
check_result(leak_count == 0, f"eng-0001, whom `get` refuses, holds valid certificates of {leak_count} of {REQUEST_COUNT} approvals")
exit_with_result()

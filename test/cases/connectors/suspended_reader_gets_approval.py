#!/usr/bin/env python3
"""Expected: a suspended key gets no certificate of an approval that is decided after its suspension.
Actual: a `get --wait` that started earlier saves it. CONTROL=1 starts `get --wait` after the suspension."""
from connectors_helpers import *


def suspend_reader():
    return run_json("governance", "suspend", "auditor-0", key="admin-0", expected_code=0)["index"]


start_council()
request_id = request_review()["id"]
review_request("eng-0000", request_id, "eng-0001")
suspension_index = suspend_reader() if IS_CONTROL else None
reader = start_bulwark("get.log", "get", "--principal", "eng-0000", "--id", request_id, "--wait", "--out", "approval.cert", key="auditor-0")
require_condition(wait_until(lambda: "Waiting" in read_text("get.log") or reader.poll() is not None), "get --wait did not start within 30 s")
time.sleep(2)
suspension_index = suspension_index or suspend_reader()
time.sleep(4)
review_index = review_request("eng-0000", request_id, "eng-0002")["index"]
exit_code, verify_code = reader.wait(60), run_bulwark("verify", "approval.cert").returncode
check_result(verify_code != 0, f"the reader was suspended at index {suspension_index}, and the last review is at {review_index}; "
                               f"get exits {exit_code}, and verify of its certificate {verify_code}")
exit_with_result()

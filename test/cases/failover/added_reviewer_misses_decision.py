#!/usr/bin/env python3
"""Expected: a reviewer who waits for a pending request gets its decision from `get --wait`, and from `notify`.
Actual: both miss it if a later policy has added the reviewer's role. CONTROL=1 makes the request after the policy change."""
from failover_helpers import *

POLICY = '@id("push") @reviewers("1 %s") permit(principal, action == Action::"firmware.push", resource);'
start_council(POLICY % "engineer")
server = start_server(lambda handler, body: (200, {}))
pending = None if IS_CONTROL else request_review()
require_condition(apply_governance("set-policy", write_text("next.cedar", POLICY % "admin"))["outcome"] == "accepted", "the policy was not accepted")
pending = pending or request_review()
start_notifier(key="admin-0")
waiter = start_bulwark("wait.log", "get", "--principal", "eng-0000", "--id", pending["id"], "--wait", key="admin-0")


def has_event(event_type):
    return any(message["type"] == event_type and message["data"].get("id") == pending["id"] for message in list_delivered_messages(server))


require_condition(wait_until(lambda: "Waiting for reviewers" in read_text("wait.log") and has_event("review.waiting"), 15), read_text("wait.log"))
review_request("eng-0000", pending["id"], "admin-1")
run_bulwark("get", "--id", pending["id"], expected_code=0)
exit_code = waiter.wait(60)
check_result(exit_code == 0, f"the reviewer's get --wait exited {exit_code} for an approved request: {read_text('wait.log')!r}")
is_delivered = wait_until(lambda: has_event("review.decided"), 8)
check_result(is_delivered, f"review.waiting was delivered, and review.decided is delivered: {is_delivered}")
exit_with_result()

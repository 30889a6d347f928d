#!/usr/bin/env python3
"""A policy replaces the reviewing role `engineer` by `admin` while a request is pending, and a freeze follows.
Expected: only `admin` may review. Actual: an administrator can no longer read the request or withdraw an approval, which counts
after the freeze, and an engineer's denial is final. CONTROL=1 starts no freeze."""
from governance_helpers import *

POLICY = '''@id("push") @reviewers("2 %s") permit (principal, action == Action::"firmware.push", resource);
@id("start") @freeze("start") permit (principal, action == Action::"freeze.start", resource);
@id("end") @freeze("end") permit (principal, action == Action::"freeze.end", resource);
@id("frozen") forbid (principal, action == Action::"firmware.push", resource) when { resource.frozen };'''


def request_freeze_operation(action):
    run_bulwark("request", "--action", action, "--resource", "rtu", key="manager-0", expected_code=0)


def deny_request(request_id, reviewer):
    return run_bulwark("review", "--principal", "eng-0000", "--id", request_id, "--deny", "--yes", key=reviewer)


start_council(POLICY % "engineer")
first_id, second_id = request_review()["id"], request_review()["id"]
require_governance("set-policy", write_text("next.cedar", POLICY % "admin"))
require_condition(review_request("eng-0000", first_id, "admin-1")["outcome"] == "accepted", "the approval of admin-1 was not accepted")
if not IS_CONTROL:
    request_freeze_operation("freeze.start")
withdrawal = deny_request(first_id, "admin-1")
check_result(withdrawal.returncode == 0, f"the denial of the required role exits {withdrawal.returncode}, expected 0: {withdrawal.stderr[-160:]!r}")
deny_request(second_id, "eng-0001")
report = get_request(second_id)
check_result(report["outcome"] == "pending", f"after a denial of the removed role: {format_status(report)}")
request_freeze_operation("freeze.end")
review_request("eng-0000", first_id, "admin-2")
report = get_request(first_id)
check_result(report["outcome"] == "denied", f"after the freeze and a second approval: {format_status(report)}, reviewers {report.get('reviewers')}")
exit_with_result()

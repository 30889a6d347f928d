"""Adds requests, principals and the upgrade from 263f522 to failover_helpers.py."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "failover"))
import harness
from failover_helpers import *

PREVIOUS_PROGRAM = os.path.join(os.environ.get("PREVIOUS_RELEASE_DIRECTORY", BINARY_DIRECTORY + "/263f522"), "bulwark")


def require_governance(*arguments):
    decision = apply_governance(*arguments)
    require_condition(decision["outcome"] == "accepted", f"governance {arguments[0]} is {decision['outcome']}, expected accepted")


def get_request(request_id, principal="eng-0000"):
    return run_json("get", "--id", request_id, key=principal)


def format_status(report):
    return str({field: report.get(field) for field in ("outcome", "reason", "blocking_reason", "remaining_requirements")})


def upgrade_council():
    for process in members.values():
        stop_process(process)
    harness.BULWARK = BULWARK
    start_members()
    require_condition(wait_until(lambda: run_json("status").get("rules_version", 0) >= 4), "rules version 4 is not in force")

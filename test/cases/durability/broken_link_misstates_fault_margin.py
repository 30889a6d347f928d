#!/usr/bin/env python3
"""With one broken link, the fault margin of `status` must agree with what the council certifies. CONTROL=1 breaks no link."""
from peer_links import *


def get_leader_id():
    return next(member["id"] for member in run_json("status", key="admin-0")["members"] if member.get("leader"))


def break_link(*member_ids):
    if not IS_CONTROL:
        blocked_links.add(frozenset(member_ids))
    time.sleep(10)


start_relayed_council()
leader_id = get_leader_id()
first_id, second_id, stopped_id = sorted(set(members) - {leader_id})
stop_member(stopped_id)
break_link(first_id, second_id)
is_reported_halted = "no request can be certified" in print_status().stdout
approved_count = sum(request_pump_start().returncode == 0 for _ in range(5))
check_result(not (is_reported_halted and approved_count), f"status says that no request can be certified, and {approved_count} of 5 are approved")

blocked_links.clear()
start_member(stopped_id)
require_condition(wait_until_ready(), "the members are not ready 40 s after the link's repair")
leader_id = get_leader_id()
first_id, second_id, stopped_id = sorted(set(members) - {leader_id})
break_link(leader_id, first_id)
if "so 1 more can stop\n" in print_status().stdout:
    stop_member(stopped_id)
    check_result(print_result(request_pump_start("30s")).returncode == 0, "status says that 1 more can stop, and after one stop nothing is certified for 30 s")
    print_status()
    blocked_links.clear()
    require_condition(request_pump_start("15s").returncode == 0, "no approval within 15 s of the link's repair")
exit_with_result()

#!/usr/bin/env python3
"""A quorum with intact disks must decide, although one member was down for two replacements, unless the second is refused. The control restarts that member before the outage."""
import os
import shutil
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "runbooks"))
from runbooks_harness import *

start_test_council(7)
stop_member(6)
for member_id, port_index in (5, 7), (4, 8):
    name = f"replacement-{member_id}"
    descriptor_path = generate_member(name, member_id, port_index, "east")
    initialize_member(name)
    start_member(name)
    if member_id == 4 and print_result(run_bulwark("governance", "put-members", descriptor_path, "--dry-run", key="admin-0")).returncode == 1:
        start_member(6)  # as the refusal advises
        require_condition(wait_until_ready([6]), "member 6 is not ready")
        stop_member(6)
    review = approve_proposal(propose_members(descriptor_path))
    require_condition(review.returncode == 0, f"review exited {review.returncode}: {review.stderr}")
    stop_member(member_id)
    require_condition(wait_until_ready(), f"the members are not ready after the replacement of member {member_id}")
    require_condition(run_bulwark("council", "update").returncode == 0, "council update failed")
if IS_CONTROL:
    start_member(6)
    require_condition(wait_until_ready(), "member 6 is not ready")
    stop_member(6)
stop_member(0, 1)
start_member(6)
is_deciding = wait_until(lambda: request_pump_start("3s").returncode == 0, 40)
print_status()
print(*read_text("member-6.log").splitlines()[-2:], sep="\n")
if not is_deciding:
    stop_member(6)
    shutil.copy(COUNCIL_DIRECTORY + "/council.json", directories[6])
    start_member(6)
    print("decides after a copy of the current council.json:", bool(wait_until(lambda: request_pump_start("3s").returncode == 0, 15)))
exit_with_bug_if(not is_deciding, "5 of 7 members run with intact disks and open connections, and decide nothing for 40 s")

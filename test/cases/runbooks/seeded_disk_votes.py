#!/usr/bin/env python3
"""A member that starts on a copy of another member's data/ must rejoin before it votes. The control restarts it on its own."""
from runbooks_harness import *


def get_epoch() -> int:
    return max(member["epoch"] for member in run_json("status", key="admin-0")["members"])


start_test_council()
stop_member(1)
time.sleep(5)  # Member 2 signs more than member 1 has.
stop_member(2)
if not IS_CONTROL:
    shutil.rmtree(directories[1] + "/data")
    shutil.copytree(directories[2] + "/data", directories[1] + "/data")
start_member(2)
require_condition(wait_until_ready([0, 2, 3]), "members 0, 2 and 3 are not ready")
previous_epoch = get_epoch()
start_member(1)
require_condition(wait_until_ready(), "member 1 is not ready")
has_rejoined = get_epoch() > previous_epoch
exit_with_bug_if(has_rejoined == IS_CONTROL, f"member 1 votes with has_rejoined = {has_rejoined}")

#!/usr/bin/env python3
"""An update from a killed member must not replace a mirror's checkpoint with an older one.

SOURCE=network reads from two restarted members instead of data/log. CONTROL=1 waits for data/checkpoint to be stored before the kill."""
import os
import sys

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "auditing"))
from auditing_helpers import *


def read_mirror_checkpoint_size() -> int:
    return int(json.loads(read_text("mirror/mirror.json"))["checkpoint"].splitlines()[1])


def read_member_checkpoint_size(member_id: int) -> int:
    return int(read_text(directories[member_id] + "/data/checkpoint").splitlines()[1])


start_test_council()
require_condition(wait_until(lambda: all(os.path.exists(path + "/data/checkpoint") for path in directories.values())), "a member stores no checkpoint")
for _ in range(20):
    require_condition(request_pump_start().returncode == 0, "no approval")
    run_audit("mirror", "--out", "mirror", expected_code=0)
    expected_size = read_mirror_checkpoint_size()
    time.sleep(6 if IS_CONTROL else 1)  # the log is synced every 0.5 s, and must reach the tip of the mirror
    stop_member(*range(4), signal_number=signal.SIGKILL)
    survivor_ids = sorted(range(4), key=read_member_checkpoint_size)[:2]
    if IS_CONTROL or read_member_checkpoint_size(survivor_ids[1]) < expected_size:
        break
    start_member(*range(4))
    require_condition(wait_until_ready(), "the members are not ready after a restart")
else:
    require_condition(False, "three members had stored the latest checkpoint in each of 20 attempts")
export_arguments = "export", "--source", "mirror", "--format", "tiles", "--out", "tiles"
print_result(run_audit(*export_arguments, expected_code=0))
source_options = ["--source", directories[survivor_ids[0]] + "/data/log"]
if os.environ.get("SOURCE") == "network":
    start_member(*survivor_ids)
    source_options = []
print_result(run_audit("mirror", "--out", "mirror", *source_options, expected_code=0))
actual_size, export = read_mirror_checkpoint_size(), print_result(run_audit(*export_arguments))
exit_with_bug_if(actual_size < expected_size or export.returncode != 0,
                 f"the mirror's checkpoint went from {expected_size} to {actual_size} entries, and its tile export exits {export.returncode}")

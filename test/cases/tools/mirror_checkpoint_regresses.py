#!/usr/bin/env python3
"""An update must not replace a mirror's checkpoint with an older one. A killed member's data/checkpoint is up to 5 s old,
and `audit mirror --source data/log` stores it. In the control the members stop cleanly, and so store their latest."""
import os
import sys

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "auditing"))
from auditing_helpers import *

start_test_council()
require_condition(wait_until(lambda: os.path.exists(directories[0] + "/data/checkpoint")), "member 0 stores no checkpoint")
request_approval(expected_code=0)
time.sleep(1.5)
export_options = ("export", "--format", "tiles", "--source", "mirror", "--out", "tiles")
run_audit("mirror", "--member", 0, "--out", "mirror", expected_code=0)
run_audit(*export_options, expected_code=0)
time.sleep(1.2)
stop_member(*range(4), signal_number=signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
run_audit("mirror", "--source", directories[0] + "/data/log", "--out", "mirror", expected_code=0)
result = run_audit(*export_options)
exit_with_bug_if(result.returncode != 0, format_result(result))

#!/usr/bin/env python3
"""The first command of the runbook "Successor council" must work with `--source` on a survivor's data/log. CONTROL=1 exports from the running survivors."""
from durability_harness import *

start_test_council()
index = request_approval(expected_code=0)["index"]
checkpoint_path = directories[0] + "/data/checkpoint"
require_condition(wait_until(lambda: os.path.exists(checkpoint_path) and int(read_text(checkpoint_path).splitlines()[1]) > index),
                  f"member 0 has stored no checkpoint that covers index {index} after 30 s")
stop_member(2, 3, signal_number=signal.SIGKILL)
source_options = []
if not IS_CONTROL:
    stop_member(0, 1)
    source_options = ["--source", directories[0] + "/data/log"]
result = print_result(run_bulwark("audit", "export", "--format", "tiles", "--out", "old-log", *source_options, key="auditor-0"))
check_result(result.returncode == 0 and int(read_text("old-log/checkpoint").splitlines()[1]) > index,
             f"no tiles were exported, although data/checkpoint covers index {index}")
exit_with_result()

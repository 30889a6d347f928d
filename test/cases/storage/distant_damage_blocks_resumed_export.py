#!/usr/bin/env python3
"""An export must resume from a mirror whose only damaged frame lies before its range. After a key rotation it exits 1,
although a new export of the same range succeeds. The control has no rotation."""
from storage_helpers import *

start_history_council(30000, 10)
run_audit("mirror", "--out", "mirror", expected_code=0)
options = ["export", "--source", "mirror", "--from", 9000, "--out"]
run_audit(*options, "resumed.jsonl", expected_code=0)
if not IS_CONTROL:
    rotate_member_keys(0)
require_condition(request_pump_start().returncode in (0, 3), "the request was not decided")
run_audit("mirror", "--out", "mirror", expected_code=0)
stop_member(*range(4))
flip_bit("mirror/active", sum(map(len, split_records(read_bytes("mirror/active"))[:3])) + 1000)
run_audit(*options, "new.jsonl", expected_code=0)
result = run_audit(*options, "resumed.jsonl")
exit_with_bug_if(result.returncode != 0 or read_text("resumed.jsonl") != read_text("new.jsonl"), format_result(result))

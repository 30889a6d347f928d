#!/usr/bin/env python3
"""`audit replay --cursor` must fail again on a mirror whose damage it has reported. The control uses no cursor."""
from auditing_helpers import *

start_history_council(2110000, 10)
run_audit("mirror", "--out", "mirror", expected_code=0)
segment_path = min(glob.glob("mirror/segments/*"))
flip_bit(segment_path, os.path.getsize(segment_path) - 5000)
arguments = ["replay", "--source", "mirror", *([] if IS_CONTROL else ["--cursor", "cursor.json"])]
require_condition(print_result(run_audit(*arguments)).returncode == 1, "the first replay has not found the damaged index")
exit_with_bug_if(print_result(run_audit(*arguments)).returncode == 0, "the same command exits 0, and the mirror is still damaged")

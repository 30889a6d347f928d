#!/usr/bin/env python3
"""Two mirrors with different damaged frames in their active files must repair each other. In the control only one is damaged."""
from storage_helpers import *

start_history_council(30000, 10)
run_audit("mirror", "--out", "first", expected_code=0)
stop_member(*range(4))
shutil.copytree("first", "second")
frames = split_records(read_bytes("first/active"))
flip_bit("first/active", sum(map(len, frames[:15])) + 1000)
if not IS_CONTROL:
    flip_bit("second/active", sum(map(len, frames[:9])) + 1000)
for source, output in (("second", "first"), ("first", "second")):
    print(format_result(run_audit("mirror", "--source", source, "--out", output)))
exit_with_bug_if(any(run_audit("replay", "--source", name).returncode != 0 for name in ("first", "second")), "each frame is intact in one mirror, and a replay fails")

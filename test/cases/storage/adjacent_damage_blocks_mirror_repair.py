#!/usr/bin/env python3
"""A mirror with one damaged frame in its active file must recover from a source that has that frame, and lacks the next.
In the control the source lacks the previous frame."""
from storage_helpers import *

start_history_council(30000, 10)
run_audit("mirror", "--out", "mirror", expected_code=0)
frames = split_records(read_bytes("mirror/active"))
stop_member(*range(4))
active_path = directories[0] + "/data/log/active"
flip_bit(active_path, read_bytes(active_path).index(frames[10]) + 1000)
flip_bit("mirror/active", sum(map(len, frames[:11 if IS_CONTROL else 9])) + 1000)
start_member(0)
require_condition(wait_until(lambda: run_audit("search", "--from", 29900, "--timeout", "2s").returncode == 0), "the survivor serves no entries")
for _ in range(2):
    print("mirror:", format_result(run_audit("mirror", "--out", "mirror", "--timeout", "2s")))
    print({path: os.path.getsize(path) for path in glob.glob("mirror/*")})
replay = run_audit("replay", "--source", "mirror")
exit_with_bug_if(replay.returncode != 0, f"each frame is intact in the mirror or in its source, and replay gives {format_result(replay)}")

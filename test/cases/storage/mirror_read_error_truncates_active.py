#!/usr/bin/env python3
"""A transient read error in a mirror's active file must not destroy frames that the source cannot serve. It needs strace.
The control has no read error."""
from storage_helpers import *

start_history_council(30000, 10)
run_audit("mirror", "--out", "mirror", expected_code=0)
frames = split_records(read_bytes("mirror/active"))
# One member survives, with one damaged frame.
stop_member(*range(4))
active_path = directories[0] + "/data/log/active"
flip_bit(active_path, read_bytes(active_path).index(frames[10]) + 1000)
start_member(0)
require_condition(wait_until(lambda: run_audit("search", "--from", 29900, "--timeout", "2s").returncode == 0), "the survivor serves no entries")

fault = [] if IS_CONTROL else ["strace", "-f", "-o", "trace", "-P", WORK_DIRECTORY + "/mirror/active", "-e", "trace=pread64", "-e", "inject=pread64:error=EIO"]
exit_code = start_bulwark("mirror.log", "audit", "mirror", "--out", "mirror", "--timeout", "2s", key="auditor-0", prefix=fault).wait(120)
print(f"exit {exit_code}: {read_text('mirror.log')}active had {sum(map(len, frames))} bytes, and has {os.path.getsize('mirror/active')}")
print("the next run:", format_result(run_audit("mirror", "--out", "mirror", "--timeout", "2s")))
replay = run_audit("replay", "--source", "mirror")
exit_with_bug_if(replay.returncode != 0, f"the mirror was the last whole copy, and now replay gives {format_result(replay)}")

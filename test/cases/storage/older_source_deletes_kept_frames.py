#!/usr/bin/env python3
"""A mirror with a damaged manifest and a damaged active file must keep the intact frames that an older source lacks.
In the control the manifest is intact."""
from storage_helpers import *

create_lagging_history(30000, 10, 15000)
start_member(3)
require_condition(wait_until(lambda: run_audit("mirror", "--out", "older", "--timeout", "2s").returncode == 0), "member 3 serves no log")
start_member(0, 1, 2)
require_condition(wait_until_ready(timeout=90), "the members are not ready after 90 s")
run_audit("mirror", "--out", "mirror", expected_code=0)
stop_member(*range(4))
frames = split_records(read_bytes("mirror/active"))
require_condition(frames[-2] not in read_bytes("older/active"), "the older mirror has every frame")
flip_bit("mirror/active", sum(map(len, frames[:3])) + 1000)
if not IS_CONTROL:
    flip_bit("mirror/mirror.json", 100)
print("mirror:", format_result(run_audit("mirror", "--source", "older", "--out", "mirror")))
stored = b"".join(read_bytes(path) for path in glob.glob("mirror/*") if os.path.isfile(path))
lost_count = sum(frame not in stored for frame in frames[4:])
exit_with_bug_if(lost_count > 0, f"{lost_count} of {len(frames)} frames were intact, and are deleted")

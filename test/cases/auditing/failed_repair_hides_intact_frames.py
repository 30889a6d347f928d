#!/usr/bin/env python3
"""A repair that finds no copy of one frame must leave the mirror's later frames readable. In the control the source has that frame."""
from auditing_helpers import *

start_history_council(30000, 10)
run_audit("mirror", "--out", "mirror", expected_code=0)
stop_member(*range(4))
shutil.copytree("mirror", "source")
offset = sum(map(len, split_records(read_bytes("mirror/active"))[:5])) + 1000
for name in ("mirror",) if IS_CONTROL else ("mirror", "source"):
    flip_bit(name + "/active", offset)
arguments = ("search", "--source", "mirror", "--from", 20000, "--to", 20003, "--json")
expected = run_audit(*arguments, expected_code=0).stdout
print("repair:", format_result(run_audit("mirror", "--source", "source", "--out", "mirror")))
print({path: os.path.getsize(path) for path in glob.glob("mirror/*")})
result = run_audit(*arguments)
exit_with_bug_if(result.stdout != expected, f"a search that passed before the repair now gives {format_result(result)}")

#!/usr/bin/env python3
"""After a key rotation, a lone survivor with one damaged frame must serve a search far from it. The control has no rotation."""
from storage_helpers import *

start_history_council(30000, 10)
if not IS_CONTROL:
    rotate_member_keys(1)
stop_member(*range(4))
shutil.copy(directories[0] + "/data/council.json", ENVIRONMENT["BULWARK_COUNCIL"])
active_path = directories[0] + "/data/log/active"
flip_bit(active_path, sum(map(len, split_records(read_bytes(active_path))[:14])) + 1000)
start_member(0)
wait_until(lambda: run_audit("search", "--from", 29900, "--timeout", "2s").returncode == 0, 8)
for index in (100, 20000, 29900):
    started_at = time.time()
    search = run_audit("search", "--from", index, "--to", index + 3, "--timeout", "2s")
    check_condition(search.returncode == 0, f"the search from {index} exits {search.returncode} after {time.time() - started_at:.0f} s: {search.stderr[-250:]!r}")
proof = run_audit("prove", "--index", 20000, "--out", "proof", "--timeout", "2s")
check_condition(proof.returncode == 0, f"prove gives {format_result(proof)}")
exit_with_result()

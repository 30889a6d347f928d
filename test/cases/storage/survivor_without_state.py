#!/usr/bin/env python3
"""The intact entries of a lone survivor must be readable, also if its state needs a damaged frame.
In the control the damaged frame is older."""
from storage_helpers import *

start_history_council(30000, 10)
run_audit("mirror", "--out", "mirror", expected_code=0)
stop_member(*range(4))
log_directory = directories[0] + "/data/log"
frames = split_records(read_bytes(log_directory + "/active"))
flip_bit(log_directory + "/active", sum(map(len, frames[:5 if IS_CONTROL else -3])) + 1000)
start_member(0)
is_served = wait_until(lambda: run_audit("search", "--from", 29900, "--timeout", "2s").returncode == 0, 8)
results = [run_audit("search", "--source", log_directory, "--from", index, "--to", index + 3) for index in (100, 29900)]
print("served:", is_served, "from its files:", *map(format_result, results))
exit_with_bug_if(not is_served and any(result.returncode != 0 for result in results), "no command reads the survivor's intact entries")

#!/usr/bin/env python3
"""f + 1 members are paused for PAUSE_SECONDS. The council must decide within 5 s of their resumption. CONTROL=1 pauses them for 5 s. It needs `ss`, and 4 cores for 31 members."""
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "runbooks"))
from runbooks_harness import *

MEMBER_COUNT = int(os.environ.get("MEMBER_COUNT", 31))
PAUSE_SECONDS = 5 if IS_CONTROL else int(os.environ.get("PAUSE_SECONDS", 120))
PAUSED_IDS = range(MEMBER_COUNT - (MEMBER_COUNT - 1) // 3 - 1, MEMBER_COUNT)


def read_accept_queue_length(member_id):
    return int(subprocess.run(["ss", "-Hltn", f"sport = :{BASE_PORT + 3 * member_id}"], check=True, capture_output=True, text=True).stdout.split()[1])


start_test_council(MEMBER_COUNT)
for member_id in PAUSED_IDS:
    members[member_id].send_signal(signal.SIGSTOP)
time.sleep(PAUSE_SECONDS)
print("accept queues of the paused members' peer ports:", [read_accept_queue_length(member_id) for member_id in PAUSED_IDS])
resumed_at = time.monotonic()
for member_id in PAUSED_IDS:
    members[member_id].send_signal(signal.SIGCONT)
wait_until(lambda: request_pump_start("3s").returncode == 0, 60)
delay_seconds = time.monotonic() - resumed_at
print(f"first decision after {delay_seconds:.1f} s")
exit_with_bug_if(delay_seconds > 5, f"all {MEMBER_COUNT} members run, and decide nothing for {delay_seconds:.0f} s")

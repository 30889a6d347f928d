#!/usr/bin/env python3
"""Member 3 has an unreadable sector in its WAL, was down during a membership change, and gets the current `council.json`. It must catch up and log a rejoin.
CONTROL=1 leaves it the old `council.json`. It needs strace."""
from durability_harness import *


def get_epoch():
    return run_json("status", key="admin-0")["members"][0]["epoch"]


start_test_council()
request_approval(expected_code=0)
stop_member(3)
run_bulwark("member", "rotate", "--dir", directories[1], expected_code=0)
time.sleep(2.5)
require_condition(apply_governance("put-members", directories[1] + "/member.json")["outcome"] == "accepted", "the rotation was not accepted")
request_approval(expected_code=0)
run_bulwark("council", "update", expected_code=0)
if not IS_CONTROL:
    shutil.copy(COUNCIL_DIRECTORY + "/council.json", directories[3])
epoch = get_epoch()
for start_count in range(1, 4):
    process = start_bulwark("member-3.log", "member", "run", "--dir", directories[3],
                            prefix=["strace", "-D", "-f", "-o", "trace", "-P", directories[3] + "/data/wal/wal-0", "-e", "trace=pread64", "-e", "inject=pread64:error=EIO"])
    wait_until(lambda: process.poll() is not None or get_epoch() > epoch)
    if wait_until(lambda: get_epoch() > epoch, 1):
        break
check_result(get_epoch() > epoch, f"member 3 logs no rejoin in {start_count} starts: {read_text('member-3.log').splitlines()[-1].replace(WORK_DIRECTORY, '')}")
exit_with_result()

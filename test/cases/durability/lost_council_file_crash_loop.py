#!/usr/bin/env python3
"""After a membership change, member 3 is killed and its `data/council.json` is damaged. It cannot replay its log from genesis, so it must fetch the
membership changes and a snapshot from its peers. CONTROL=1 leaves the file intact.

A log of over 3.1 million entries prevents that replay, as with ENTRY_COUNT=3300000. The shorter default prevents it by a segment that awaits backfill."""
from durability_harness import *

ENTRY_COUNT = int(os.environ.get("ENTRY_COUNT", 1050000))


def read_snapshot_index():
    with open(data_directory + "/snapshot", "rb") as file:
        return int.from_bytes(file.read(13)[5:], "big")


create_history(ENTRY_COUNT)
data_directory = directories[3] + "/data"
start_member(0, 1, 2, 3)
require_condition(wait_until_ready(timeout=120), "the members are not ready after 120 s")
require_condition(apply_governance("set-snapshot-period", "1s")["outcome"] == "accepted", "the snapshot period was not accepted")
run_bulwark("member", "rotate", "--dir", directories[1], expected_code=0)
time.sleep(2.5)
rotation = apply_governance("put-members", directories[1] + "/member.json")
require_condition(rotation["outcome"] == "accepted", "the rotation was not accepted")
time.sleep(3)
later_index = request_approval()["index"]
require_condition(wait_until(lambda: read_snapshot_index() > later_index), "member 3 stored no snapshot after the rotation")

# The log store is synced every 500 ms, so a kill can find no certified block that is only in the WAL.
for attempt in range(1 if IS_CONTROL else 5):
    load = start_process(["sh", "-c", 'for count in $(seq 200); do "$0" request --action pump.start --resource pump/east/0001 || [ $? = 3 ] || break; done', BULWARK],
                         env=get_environment("eng-0000"), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(1)
    stop_member(3, signal_number=signal.SIGKILL)
    stop_process(load)
    if ENTRY_COUNT < 3 << 20:
        for path in glob.glob(data_directory + "/log/segments/*.segment"):
            os.remove(path)
    if not IS_CONTROL:
        flip_bit(data_directory + "/council.json", 0)
    for start_count in range(1, 6):
        start_member(3)
        wait_until(lambda: members[3].poll() is not None or fetch_path(3, "readyz")[0] == 200, 120)
        if members[3].poll() is None:
            break
    check_result(fetch_path(3, "readyz")[0] == 200, f"member 3 is not ready after {start_count} starts: {read_text('member-3.log').splitlines()[-1]}")
    if failures:
        break
exit_with_result()

#!/usr/bin/env python3
"""All members are killed just after a suspension was certified, and one bit in an old batch of the survivor's WAL is flipped. `council successor` must
carry the suspension over, or report the damaged WAL. CONTROL=1 flips no bit."""
from durability_harness import *


def is_only_in_wal(member_id, index):
    """Reports whether the stopped member has the entry at index, and its log store does not."""
    log_sizes = []
    for ignored_name in ["lock", "wal"]:
        shutil.rmtree("probe", ignore_errors=True)
        shutil.copytree(directories[member_id], "probe", ignore=shutil.ignore_patterns(ignored_name))
        log_sizes.append(run_json("member", "inspect", "--dir", "probe").get("log_size", 0))
    return log_sizes[0] > index >= log_sizes[1]


# The log store is synced every 500 ms, so an attempt can miss the interval on all members.
for attempt in range(5):
    shutil.rmtree(COUNCIL_DIRECTORY, ignore_errors=True)
    start_test_council()
    request_approval(expected_code=0)
    time.sleep(1)
    suspension = run_json("governance", "suspend", "eng-0000", "--reason", "stolen key", key="admin-0", expected_code=0)
    stop_member(0, 1, 2, 3, signal_number=signal.SIGKILL)
    survivor = next((directories[member_id] for member_id in range(4) if is_only_in_wal(member_id, suspension["index"])), None)
    if survivor:
        break
require_condition(survivor, "every log store holds the suspension in 5 attempts")
if not IS_CONTROL:
    flip_bit(survivor + "/data/wal/wal-0", 2 * 4096 + 70)

descriptors = [generate_member(f"new-{index}", index, 10 + index, f"site-{index}") for index in range(4)]
results = [print_result(run_bulwark("member", "inspect", "--dir", survivor)),
           print_result(run_bulwark("council", "successor", "--name", "successor.example", "--from", survivor, "--out", "successor", *descriptors))]
if "damaged" in results[1].stdout + results[1].stderr:
    sys.exit(0)
names = [f"new-{index}" for index in range(4)]
for name in names:
    initialize_member(name, "successor")
start_member(*names)
require_condition(wait_until_ready(), "the successor is not ready after 40 s")
outcome = request_approval(BULWARK_COUNCIL="successor/council.json").get("outcome")
check_result(outcome != "approved", f"the successor approves eng-0000, which entry {suspension['index']} suspended, and no command reported the damaged WAL")
exit_with_result()

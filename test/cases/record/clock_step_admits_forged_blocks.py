#!/usr/bin/env python3
"""Members that missed a rotation must not accept blocks of retired keys after their wall clocks step back. The control has no step.
With TRIGGER=lead no clock steps, and the log is ahead instead."""
import os
import re
import sys

sys.path[:0] = [os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", area) for area in ("runbooks", "trust")]
from runbooks_harness import set_clock_offset, start_process
from trust_helpers import *

LEAK_SECONDS = 45
TRIGGER = None if IS_CONTROL else os.environ.get("TRIGGER", "step")
BYZANTINE_IDS, ROTATED_IDS, STALE_IDS = (0, 1), range(5), (5, 6)
ALL_NODES, STALE_NODES = list_nodes(REAL, range(7)), list_nodes(REAL, STALE_IDS)


def route_during_partition(source, member_id, port_kind):
    """The stale members reach each other, and the adversary at the addresses of the two Byzantine members. The adversary can dial them."""
    if source in STALE_NODES:
        return (REAL, member_id) if member_id in STALE_IDS else (RETIRED, member_id) if member_id in BYZANTINE_IDS else None
    if member_id in STALE_IDS:
        return (REAL, member_id) if source and source[0] == RETIRED else None
    return route_within_group(source, member_id, port_kind)


def read_metric(node, name):
    match = re.search(rf"^bulwark_{name} (\S+)", fetch_node_path(node, "metrics"), re.M)
    return match and int(float(match[1]))


def start_nodes_with_offset(nodes, offset_seconds):
    for node in nodes:
        with open(f"{node[0]}-{node[1]}.log", "a") as log:
            node_processes[node] = start_process([BULWARK, "member", "run", "--dir", get_directory(node)], offset_seconds, env=ENVIRONMENT, stdout=log, stderr=log)


router = create_council(member_count=7)
start_nodes_with_offset(ALL_NODES, LEAK_SECONDS if TRIGGER == "lead" else None)
wait_until_ready(ALL_NODES)
for node in ALL_NODES if TRIGGER == "lead" else []:  # the runbook "Log time is in the future"
    stop_nodes([node])
    start_nodes([node])
    wait_until_ready(ALL_NODES)
request_approval(expected_code=0)
time.sleep(2)

# The adversary's members start from the log as it is at the partition, which is no secret.
stop_nodes(ALL_NODES)
partitioned_at = time.time()
for member_id in ROTATED_IDS:
    shutil.rmtree(get_directory((RETIRED, member_id)) + "/data")
    shutil.copytree(get_directory((REAL, member_id)) + "/data", get_directory((RETIRED, member_id)) + "/data")
router.refusal_delay_seconds = 2
router.set_route(route_during_partition)
start_nodes(ALL_NODES)
wait_until_ready(list_nodes(REAL, ROTATED_IDS))
rotate_member_keys(list_nodes(REAL, ROTATED_IDS))
rotated_at = time.time()
require_condition(rotated_at - partitioned_at < LEAK_SECONDS - 25, "the rotation took too long")

time.sleep(partitioned_at + LEAK_SECONDS - 4 - time.time())
heights = [read_metric(node, "height") for node in STALE_NODES]
print(f"the retired keys leak {time.time() - rotated_at:.0f} s after the rotation")
start_nodes_with_offset(list_nodes(RETIRED, ROTATED_IDS), -LEAK_SECONDS if TRIGGER == "step" else None)
for node in STALE_NODES if TRIGGER == "step" else []:
    node_processes[node].send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    set_clock_offset(node_processes[node], -LEAK_SECONDS)
    node_processes[node].send_signal(signal.SIGCONT)
wait_until_ready(list_nodes(RETIRED, ROTATED_IDS))
time.sleep(15)
for node, height in zip(STALE_NODES, heights):
    check_result(read_metric(node, "height") <= height + 2, f"the height of honest member {node[1]} went from {height} to {read_metric(node, 'height')}, expected no forged block")

stop_nodes(list_nodes(RETIRED, ROTATED_IDS) + STALE_NODES)
start_nodes(STALE_NODES)  # with correct clocks
router.set_route(route_within_group)
has_recovered = wait_until(lambda: all(fetch_node_path(node, "readyz") for node in ALL_NODES), 20)
check_result(has_recovered, "every member is ready 20 s after the partition and a restart")
if not has_recovered:
    print(run_bulwark("status", key="admin-0").stdout, read_node_log(STALE_NODES[0])[-700:])
exit_with_result()

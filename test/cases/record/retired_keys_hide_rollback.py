#!/usr/bin/env python3
"""Recovery replies under retired transport keys must not hide a rollback that every peer can prove. The control sends none."""
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "trust"))
from trust_helpers import *

RESTORED_NODE, ROTATED_IDS = (REAL, 0), (1, 2, 3)


def route_during_partition(source, member_id, port_kind):
    """The restored member reaches no address. The adversary can dial it."""
    if source and source[0] == RETIRED:
        return RESTORED_NODE if member_id == 0 else None
    return None if source == RESTORED_NODE or member_id == 0 else (REAL, member_id)


def drop_consensus_connection(link, is_request, data):
    """Polls and catch-up streams still pass. The ClientHello has the protocol in plain text."""
    if is_request and b"bulwark-peer/4" in data and (link[0] == RESTORED_NODE or link[1] == 0):
        time.sleep(0.3)
        raise ConnectionResetError


def read_epoch(node):
    return next((int(float(line.split()[1])) for line in fetch_node_path(node, "metrics").splitlines() if line.startswith("bulwark_epoch ")), None)


router = start_routed_council()
router.refusal_delay_seconds = 0.3
request_approval(expected_code=0)
stop_nodes([RESTORED_NODE])
shutil.copytree(get_directory(RESTORED_NODE), "backup")
start_nodes([RESTORED_NODE])
wait_until_ready(list_nodes(REAL))
rotate_member_keys(list_nodes(REAL, ROTATED_IDS))
wait_until_ready(list_nodes(REAL))
request_approval(expected_code=0)
time.sleep(12)  # longer than a confirmation and the age of its block; member 0 votes meanwhile
lost_epoch = read_epoch(RESTORED_NODE)

stop_nodes([RESTORED_NODE], signal.SIGKILL)
shutil.rmtree(get_directory(RESTORED_NODE))
shutil.copytree("backup", get_directory(RESTORED_NODE))
os.remove("real-0.log")
router.set_route(route_during_partition)
retired_nodes = [] if IS_CONTROL else list_nodes(RETIRED, ROTATED_IDS)
start_nodes([RESTORED_NODE, *retired_nodes])
time.sleep(6)
stop_nodes(retired_nodes, signal.SIGKILL)

router.before_forward = drop_consensus_connection
router.set_route(route_within_group)
require_condition(wait_until(lambda: read_epoch(RESTORED_NODE) == lost_epoch), f"member 0 did not reach epoch {lost_epoch}")
time.sleep(5)  # for its next poll
router.before_forward = lambda link, is_request, data: None
wait_until_ready(list_nodes(REAL))
request_approval(expected_code=0)
time.sleep(5)  # for late replies
print(*(line for line in read_node_log(RESTORED_NODE).splitlines(True) if "voting" in line or "observer" in line), run_bulwark("status", key="admin-0").stdout, sep="")
check_result(read_epoch(RESTORED_NODE) > lost_epoch, f"member 0 votes in epoch {read_epoch(RESTORED_NODE)}, expected a rejoin after epoch {lost_epoch}, whose votes its WAL lacks")
exit_with_result()

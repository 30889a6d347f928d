#!/usr/bin/env python3
"""Members reach only each other's peer ports. Member 2 is stopped while members 0 and 1 rotate and prune their keys. After its start it must
catch up and vote, as in the first release. It never does. CONTROL=1 leaves the API ports open."""
from trust_helpers import *

STALE_NODE = (REAL, 2)
router = start_routed_council()
if not IS_CONTROL:
    router.set_route(lambda source, member_id, port_kind: None if source and port_kind == API else route_within_group(source, member_id, port_kind))
request_approval(expected_code=0)
stop_nodes([STALE_NODE])
rotate_member_keys(list_nodes(REAL, (0, 1)))
for node in list_nodes(REAL, (0, 1)):
    run_bulwark("member", "prune-keys", "--dir", get_directory(node), expected_code=0)
time.sleep(3)
start_nodes([STALE_NODE])
is_ready = wait_until(lambda: fetch_node_path(STALE_NODE, "readyz"), 20)
check_result(is_ready, f"member 2 is {'ready' if is_ready else 'not ready'} within 20 s of its start: {read_node_log(STALE_NODE).splitlines()[-1]}")
exit_with_result()

#!/usr/bin/env python3
"""A partition leaves a device with Byzantine member 0 and honest member 2, which missed a rotation. The adversary answers at one address only,
so no command may succeed. `exec` runs a used approval again. CONTROL=1 also separates the device from member 2."""
from trust_helpers import *

STALE_NODE, ROTATED_IDS = (REAL, 2), (0, 1, 3)


def route_without_stale_node(source, member_id, port_kind):
    return None if source == STALE_NODE or member_id == 2 else route_within_group(source, member_id, port_kind)


def route_partitioned_device(source, member_id, port_kind):
    if source:
        return route_without_stale_node(source, member_id, port_kind)
    return {0: (RETIRED, 0), 2: None if IS_CONTROL else STALE_NODE}.get(member_id)


router = start_routed_council()
request_approval("--out", "approval.cert", expected_code=0)
copy_data_to_retired_nodes()
router.set_route(route_without_stale_node)
run_bulwark("redeem", "approval.cert", key="device-0", expected_code=0)
run_bulwark("governance", "suspend", "eng-0001", key="admin-0", expected_code=0)
rotate_member_keys(list_nodes(REAL, ROTATED_IDS))
time.sleep(float(os.environ.get("LEAK_DELAY_SECONDS", 0)))
start_nodes(list_nodes(RETIRED, ROTATED_IDS))
wait_until_ready(list_nodes(RETIRED, ROTATED_IDS))
require_condition(wait_until(lambda: "cannot confirm the membership" in read_node_log(STALE_NODE)), "member 2 still has a confirmation")
router.set_route(route_partitioned_device)
for index, (description, arguments, key) in enumerate((
        ("exec of a used approval", ("exec", "--timeout", "4s", *PUMP, "approval.cert", "--", "true"), "device-0"),
        ("request of the suspended eng-0001", ("request", "--timeout", "4s", *PUMP), "eng-0001"),
        ("council update, which renews the retired pin,", ("council", "update", "--timeout", "4s"), "device-0"))):
    result = run_bulwark(*arguments, key=key, BULWARK_COUNCIL=copy_old_council_file(f"old-{index}.json"))
    check_result(result.returncode != 0, f"{description} exits {result.returncode}, expected a failure: {(result.stdout + result.stderr)[:200]!r}")
exit_with_result()

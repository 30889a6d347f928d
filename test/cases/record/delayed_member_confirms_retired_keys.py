#!/usr/bin/env python3
"""A member whose peer traffic is delayed, and whose wall clock is stepped back by as much, must not confirm a retired membership. The control has no step."""
import os
import queue
import sys

sys.path[:0] = [os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", area) for area in ("runbooks", "trust")]
from runbooks_harness import set_clock_offset
from trust_helpers import *

STALE_NODE, ROTATED_IDS = (REAL, 2), (0, 1, 3)
# From delayed_since on, one second of the traffic to STALE_NODE takes this many seconds.
DELAY_FACTOR = 2.5
delayed_since = None


def read_chunks(reader, chunks):
    try:
        while data := reader.recv(1 << 16):
            chunks.put((time.time(), data))
    except OSError:
        pass
    chunks.put(None)


def copy_delayed_bytes(self, reader, writer, link, destination, is_request):
    chunks, is_inbound = queue.SimpleQueue(), link[2] == PEER and (destination if is_request else link[0]) == STALE_NODE
    threading.Thread(target=read_chunks, args=(reader, chunks), daemon=True).start()
    try:
        while chunk := chunks.get():
            if is_inbound and delayed_since:
                time.sleep(max(0, delayed_since + (chunk[0] - delayed_since) * DELAY_FACTOR - time.time()))
            writer.sendall(chunk[1])
    except OSError:
        pass
    shut_down_socket(writer)


def route_new_connection(source, member_id, port_kind):
    """The stale member gets no new peer connection. The device reaches it, and the adversary at the address of Byzantine member 0."""
    if source is None and is_device_partitioned:
        return {0: (RETIRED, 0), 2: STALE_NODE}.get(member_id)
    return None if source == STALE_NODE or member_id == 2 else route_within_group(source, member_id, port_kind)


def step_clock_periodically():
    while not is_stopped.wait(0.5):
        node_processes[STALE_NODE].send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        set_clock_offset(node_processes[STALE_NODE], 0 if IS_CONTROL else (delayed_since - time.time()) * (1 - 1 / DELAY_FACTOR))
        node_processes[STALE_NODE].send_signal(signal.SIGCONT)


Router.copy_bytes, is_device_partitioned = copy_delayed_bytes, False
router = start_routed_council()
request_approval("--out", "approval.cert", expected_code=0)
copy_data_to_retired_nodes()
time.sleep(2)
router.route, router.refusal_delay_seconds, delayed_since = route_new_connection, 1, time.time()
is_stopped, stepper = threading.Event(), threading.Thread(target=step_clock_periodically, daemon=True)
stepper.start()
time.sleep(25)
run_bulwark("redeem", "approval.cert", key="device-0", expected_code=0)
rotate_member_keys(list_nodes(REAL, ROTATED_IDS))
rotated_at = time.time()
time.sleep(12)  # longer than a member's confirmation and the age of its block
start_nodes(list_nodes(RETIRED, ROTATED_IDS))
wait_until_ready(list_nodes(RETIRED, ROTATED_IDS))
is_device_partitioned = True
while True:
    result = run_bulwark("exec", "--timeout", "2s", *PUMP, "approval.cert", "--", "echo", "THE COMMAND RAN", key="device-0", BULWARK_COUNCIL=copy_old_council_file())
    print(f"{time.time() - rotated_at:.0f} s after the rotation, exec exits {result.returncode}: {(result.stdout + result.stderr)[:100]!r}")
    if result.returncode == 0 or time.time() - rotated_at > 35:
        break
is_stopped.set()
stepper.join()
require_condition(result.returncode == 0 or IS_CONTROL or "starting bulk catch-up" not in read_node_log(STALE_NODE), "member 2 missed a delayed block; run the case again")
check_result(result.returncode != 0, f"exec of a used approval exits {result.returncode}, expected a failure")
exit_with_result()

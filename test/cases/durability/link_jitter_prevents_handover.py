#!/usr/bin/env python3
"""One of four members is down, and the one-way delay of the leader's links alternates between 20 and 120 ms. The leader must hand over.
CONTROL=1 keeps the delay at 120 ms."""
import peer_links
from peer_links import *

import queue

LEADER_ID, OBSERVER_ID, STOPPED_ID = 0, 1, 3
LINK_DELAY_SECONDS, JITTER_SECONDS, JITTER_PERIOD_SECONDS, HANDOVER_TIMEOUT_SECONDS = 0.02, 0.1, 0.5, 15
slow_link_event = threading.Event()


def send_delayed_chunks(chunks: queue.Queue, destination: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while chunk := chunks.get():
            deadline, data = chunk
            time.sleep(max(deadline - time.monotonic(), 0))
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)


def copy_delayed_stream(source: socket.socket, destination: socket.socket, link: frozenset[int]) -> None:
    chunks: queue.Queue = queue.Queue()
    threading.Thread(target=send_delayed_chunks, args=(chunks, destination), daemon=True).start()
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            deadline = time.monotonic()
            if slow_link_event.is_set() and LEADER_ID in link:
                deadline += LINK_DELAY_SECONDS + (JITTER_SECONDS if IS_CONTROL or deadline % JITTER_PERIOD_SECONDS < JITTER_PERIOD_SECONDS / 2 else 0)
            chunks.put((deadline, data))
    chunks.put(None)


def get_leader_id() -> int:
    return int(re.findall(r"^bulwark_leader (\d+)", fetch_path(OBSERVER_ID, "metrics")[1], re.MULTILINE)[0])


def has_new_leader() -> bool:
    request_pump_start()
    return get_leader_id() != LEADER_ID


peer_links.copy_stream = copy_delayed_stream
start_relayed_council()
stop_member(STOPPED_ID)
require_condition(not wait_until(has_new_leader, 4), f"member {LEADER_ID} does not lead before the fault")
slow_link_event.set()
started_at = time.monotonic()
check_result(wait_until(has_new_leader, HANDOVER_TIMEOUT_SECONDS), f"member {LEADER_ID} still leads after {HANDOVER_TIMEOUT_SECONDS} s of slow links")
print(f"waited {time.monotonic() - started_at:.1f} s")
exit_with_result()

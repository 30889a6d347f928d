#!/usr/bin/env python3
"""Heartbeats under retired transport keys must not keep a member from suspecting a later leader. The control sends the true height in them."""
import datetime
import os
import socket
import ssl
import sys
import threading

from cryptography import x509
from cryptography.hazmat.primitives import serialization

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "runbooks"))
from runbooks_harness import *

FORGED_HEIGHT = 1 if IS_CONTROL else 1 << 40
STATE_VOTING = 1


def create_context(member_id, generation):
    key, now = serialization.load_ssh_private_key(read_text(f"{directories[member_id]}/keys/transport-{generation}").encode(), None), datetime.datetime.now()
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "member")])
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, now - datetime.timedelta(1), now + datetime.timedelta(1)).sign(key, None)
    private_bytes = key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(write_text("peer.pem", (private_bytes + certificate.public_bytes(serialization.Encoding.PEM)).decode()))
    context.set_alpn_protocols(["bulwark-peer/4"])
    return context


def connect_as_peer(context, sender_id, receiver_id):
    """The member with the higher ID sends its hello first."""
    connection = context.wrap_socket(socket.create_connection(("127.0.0.1", BASE_PORT + 3 * receiver_id), 5))
    if sender_id < receiver_id:
        connection.recv(16)
    connection.sendall(os.urandom(8) + bytes(8))
    if sender_id > receiver_id:
        connection.recv(16)
    connection.setblocking(False)
    return connection


def send_heartbeats(connections, epoch, view, height, is_done):
    """Sends the heartbeat of a voting, available member every 20 ms, and discards what it receives."""
    message = b"\x04\x01" + bytes([STATE_VOTING, 0, 1]) + bytes(6) + struct.pack(">5Q", epoch, view, 0, height, 0) + bytes(6 * 8 + 4 + 1)
    while not is_done():
        for connection in connections:
            connection.sendall(struct.pack(">I", 1 << 24 | len(message)) + message)
            try:
                while connection.recv(1 << 16):
                    pass
            except ssl.SSLWantReadError:
                pass
        time.sleep(0.02)


def read_metric(member_id, name):
    return int(float(re.search(rf"^bulwark_{name} (\S+)", fetch_path(member_id, "metrics")[1], re.M)[1]))


def signal_members(member_ids, signal_number):
    for member_id in member_ids:
        members[member_id].send_signal(signal_number)


start_test_council()
for generation, lagging_id in enumerate((1, 0)):
    stop_member(lagging_id)
    retired_contexts = {member_id: create_context(member_id, generation) for member_id in (2, 3)}
    descriptor_paths = rotate_keys(2, 3)
    review = approve_proposal(propose_members(*descriptor_paths))
    require_condition("is in force" in review.stderr and wait_until_ready(), f"the rotation failed: {review.stderr}")
    time.sleep(11)  # longer than a confirmation and the age of its block
    other_ids = list(members)
    signal_members(other_ids, signal.SIGSTOP)  # delays the answers to the returning member by about 1 s
    start_member(lagging_id)
    require_condition(wait_until(lambda: fetch_path(lagging_id, "readyz")[0]), f"member {lagging_id} did not start")
    connections, deadline = [connect_as_peer(context, member_id, lagging_id) for member_id, context in retired_contexts.items()], time.time() + 0.5
    send_heartbeats(connections, 1, 0, FORGED_HEIGHT, lambda: time.time() > deadline)
    for connection in connections:
        connection.close()
    signal_members(other_ids, signal.SIGCONT)
    require_condition(wait_until_ready() and request_pump_start().returncode == 0, f"member {lagging_id} did not catch up")

while (leader_id := read_metric(3, "leader")) < 2:
    signal_members([leader_id], signal.SIGSTOP)
    request_pump_start()
    signal_members([leader_id], signal.SIGCONT)
    require_condition(wait_until_ready(), f"member {leader_id} is not ready after a pause")
time.sleep(5)
require_condition(read_metric(0, "leader") == leader_id, f"member {leader_id} no longer leads")
print_status()

# The one Byzantine member is the leader: it sends heartbeats with its current key, and proposes nothing.
honest_ids, context, is_stopped = [member_id for member_id in members if member_id != leader_id], create_context(leader_id, 2), threading.Event()
position = [read_metric(0, name) for name in ("epoch", "view", "height")]
stop_member(leader_id, signal_number=signal.SIGKILL)
connections = [connect_as_peer(context, leader_id, member_id) for member_id in honest_ids]
sender = threading.Thread(target=send_heartbeats, args=(connections, *position, is_stopped.is_set), daemon=True)
sender.start()
started_at = time.time()
result = print_result(request_pump_start("40s"))
print(f"the request took {time.time() - started_at:.1f} s")
require_condition(sender.is_alive(), "a member closed the connection of the mute leader")
print_status()
is_stopped.set()
sender.join()
for member_id in honest_ids:
    print(member_id, [line for line in read_text(f"member-{member_id}.log").splitlines() if "asking for another leader" in line][-1:])
exit_with_bug_if(result.returncode != 0, "three honest, connected members of four keep a mute leader for 40 s")

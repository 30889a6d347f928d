#!/usr/bin/env python3
"""A member that starts with a slow wall clock, and is sent old blocks at their original rate, must not accept blocks of retired keys.
The control starts it with a correct clock."""
import datetime
import os
import re
import ssl
import sys

from cryptography import x509
from cryptography.hazmat.primitives import serialization

sys.path[:0] = [os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", area) for area in ("runbooks", "trust")]
from runbooks_harness import start_process
from trust_helpers import *

DELAY_SECONDS = 40
PROPOSAL, QC, QC_REQUEST = 2, 4, 14


def read_metric(node, name):
    match = re.search(rf"^bulwark_{name} (\S+)", fetch_node_path(node, "metrics"), re.M)
    return int(float(match[1])) if match else -1


def start_nodes_with_offset(nodes, offset_seconds):
    for node in nodes:
        with open(f"{node[0]}-{node[1]}.log", "a") as log:
            node_processes[node] = start_process([BULWARK, "member", "run", "--dir", get_directory(node)], offset_seconds, env=ENVIRONMENT, stdout=log, stderr=log)


def connect_as_peer(sender_id, receiver):
    key = serialization.load_ssh_private_key(read_text(get_directory((RETIRED, sender_id)) + "/keys/transport-0").encode(), None)
    name, now = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "member")]), datetime.datetime.now()
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, now - datetime.timedelta(1), now + datetime.timedelta(1)).sign(key, None)
    private_bytes = key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(write_text("peer.pem", (private_bytes + certificate.public_bytes(serialization.Encoding.PEM)).decode()))
    context.set_alpn_protocols(["bulwark-peer/4"])
    connection = context.wrap_socket(socket.create_connection(("127.0.0.1", get_port(receiver, PEER)), 5))
    if sender_id < receiver[1]:
        connection.recv(16)
    connection.sendall(os.urandom(8) + bytes(8))
    if sender_id > receiver[1]:
        connection.recv(16)
    connection.settimeout(0.02)
    return connection


def exchange_messages(connection, messages):
    """Sends a heartbeat and messages, and returns the bytes that have arrived."""
    heartbeat = b"\x04\x01\x01\0\1" + bytes(6) + struct.pack(">5Q", epoch, view, 0, 0, 0) + bytes(6 * 8 + 4 + 1)
    connection.sendall(b"".join(struct.pack(">I", 1 << 24 | len(message)) + message for message in (heartbeat, *messages)))
    time.sleep(0.05)
    received = b""
    try:
        while data := connection.recv(1 << 16):
            received += data
    except TimeoutError:
        pass
    return received


def record_messages(connection):
    """Records the proposals and QCs of the Byzantine leader. Its own program could keep them, so this needs no honest member's key."""
    data = b""
    try:
        while True:
            data += exchange_messages(connection, [struct.pack(">BBQ", 3, QC_REQUEST, epoch)])
            while len(data) >= 4 and len(data) >= (end := 4 + int.from_bytes(data[1:4], "big")):
                if data[0] == 1 and data[5] in (PROPOSAL, QC):
                    recorded_at.setdefault(data[4:end], time.time())
                data = data[end:]
    except OSError:
        pass


def replay_messages(connection):
    """Sends each message from DELAY_SECONDS after its recording, repeatedly for 6 s."""
    while not is_replay_over.is_set():
        exchange_messages(connection, [message for message, at in list(recorded_at.items()) if 0 <= time.time() - DELAY_SECONDS - at < 6])
    connection.close()


def create_route(route_for_victim):
    def route(source, member_id, port_kind):
        if source == VICTIM:
            return route_for_victim(member_id, port_kind)
        return None if member_id == VICTIM[1] else route_within_group(source, member_id, port_kind)
    return route


router = start_routed_council()
router.refusal_delay_seconds = 0.3
request_approval(expected_code=0)
time.sleep(3)
epoch, view, leader_id = (read_metric((REAL, 0), name) for name in ("epoch", "view", "leader"))
VICTIM = (REAL, (leader_id + 2) % 4)
OTHER_IDS = [member_id for member_id in range(4) if member_id != VICTIM[1]]
OTHER_NODES, RETIRED_NODES = list_nodes(REAL, OTHER_IDS), list_nodes(RETIRED, OTHER_IDS)
recorded_at, is_replay_over = {}, threading.Event()

stop_nodes([VICTIM])
stopped_at = time.time()
threading.Thread(target=record_messages, args=(connect_as_peer(VICTIM[1], (REAL, leader_id)),), daemon=True).start()
router.set_route(create_route(lambda member_id, port_kind: (REAL, member_id) if port_kind == API else None))
time.sleep(stopped_at + DELAY_SECONDS - 1 - time.time())

# The victim confirms its membership over the API while that is still the latest, and is then cut off.
start_nodes_with_offset([VICTIM], None if IS_CONTROL else -DELAY_SECONDS)
require_condition(wait_until(lambda: read_metric(VICTIM, "height") > 0), "the victim did not start")
start_height = read_metric(VICTIM, "height")
threading.Thread(target=replay_messages, args=(connect_as_peer(leader_id, VICTIM),), daemon=True).start()
require_condition(wait_until(lambda: read_metric(VICTIM, "height") > start_height + 2, 10), "the recording lacks the victim's next block; run the case again")
router.set_route(create_route(lambda member_id, port_kind: None))
require_condition(read_metric(OTHER_NODES[0], "view") == view, "the leader changed during the recording; run the case again")

# The adversary's members start from the log as it is before the rotation, which is no secret.
stop_nodes(OTHER_NODES, signal.SIGKILL)
forked_at = time.time()
for real, retired in zip(OTHER_NODES, RETIRED_NODES):
    shutil.rmtree(get_directory(retired) + "/data")
    shutil.copytree(get_directory(real) + "/data", get_directory(retired) + "/data")
start_nodes(OTHER_NODES)
wait_until_ready(OTHER_NODES)
rotate_member_keys(OTHER_NODES)
rotated_at = time.time()
require_condition(rotated_at - forked_at < DELAY_SECONDS - 20, "the rotation took too long")

time.sleep(forked_at + DELAY_SECONDS - 2 - time.time())
print(f"the retired keys leak {time.time() - rotated_at:.0f} s after the rotation")
start_nodes_with_offset(RETIRED_NODES, -DELAY_SECONDS)
time.sleep(2)
is_replay_over.set()
height = read_metric(VICTIM, "height")
router.set_route(create_route(lambda member_id, port_kind: (RETIRED, leader_id) if member_id == leader_id else None))
wait_until_ready(RETIRED_NODES)
time.sleep(15)
check_result(read_metric(VICTIM, "height") <= height + 3, f"the height of honest member {VICTIM[1]} went from {height} to {read_metric(VICTIM, 'height')}, expected no forged block")

stop_nodes([*RETIRED_NODES, VICTIM])
router.set_route(route_within_group)
start_nodes([VICTIM])
has_recovered = wait_until(lambda: fetch_node_path(VICTIM, "readyz"), 20)
check_result(has_recovered, f"member {VICTIM[1]} is ready 20 s after a restart with a correct clock")
if not has_recovered:
    print(run_bulwark("status", key="admin-0").stdout, read_node_log(VICTIM)[-700:])
exit_with_result()

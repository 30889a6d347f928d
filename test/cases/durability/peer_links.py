"""Runs a council whose peer connections pass through TCP relays, so that a case can block single links."""
from durability_harness import *

import contextlib, socket, threading

blocked_links = set()  # frozensets of two member IDs


def find_dialing_member(client_port, server_port):
    rows = [line.split() for line in read_text("/proc/net/tcp").splitlines()]
    targets = [f"socket:[{row[9]}]" for row in rows if row[1].endswith(f":{client_port:04X}") and row[2].endswith(f":{server_port:04X}")]
    for member_id, process in list(members.items()):
        for path in glob.glob(f"/proc/{process.pid}/fd/*"):
            with contextlib.suppress(OSError):
                if os.readlink(path) in targets:
                    return member_id


def copy_stream(source, destination, link):
    with contextlib.suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(65536):
            while link in blocked_links:
                time.sleep(0.1)
            destination.sendall(data)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)


def serve_relay(listener, member_id, member_port):
    while True:
        client, (_, client_port) = listener.accept()
        dialer_id, upstream = find_dialing_member(client_port, listener.getsockname()[1]), socket.socket()
        if dialer_id is None or upstream.connect_ex(("127.0.0.1", member_port)):
            client.close()
            continue
        for streams in (client, upstream), (upstream, client):
            threading.Thread(target=copy_stream, args=(*streams, frozenset((dialer_id, member_id))), daemon=True).start()


def start_relayed_council(member_count=4, program=BULWARK):
    create_council(member_count, program)
    for member_id in range(member_count):
        path, member_port = directories[member_id] + "/config.json", BASE_PORT + 100 + member_id
        write_text(path, json.dumps({**json.loads(read_text(path)), "peer_listen": f"127.0.0.1:{member_port}"}))
        listener = socket.create_server(("127.0.0.1", BASE_PORT + 3 * member_id))
        threading.Thread(target=serve_relay, args=(listener, member_id, member_port), daemon=True).start()
    start_member(*range(member_count), program=program)
    require_condition(wait_until_ready(), "the members are not ready after 40 s")

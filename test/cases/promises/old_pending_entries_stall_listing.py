#!/usr/bin/env python3
"""Member 3 is faulty, and answers ListPending with the pending entries of 400 requests that have been decided. The client's round trip is 30 ms.
`pending` must return the honest members' list. It checks the entries one after another, and times out. With CONTROL=1 the member lists one such entry."""
from concurrent.futures import ThreadPoolExecutor

from promises_helpers import *

FRAME_DATA, FRAME_HEADERS, FRAME_SETTINGS = 0, 1, 4
POLICY = '@id("all") @reviewers("1 engineer") @review_period("1s") permit (principal in Role::"engineer", action == Action::"pump.start", resource);'


def encode_frame(frame_type, flags, stream_id, payload=b""):
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", frame_type, flags, stream_id) + payload


def serve_listing(accepted, body):
    """Answers every unary HTTP/2 call with body."""
    try:
        with tls_context.wrap_socket(accepted, server_side=True) as connection, connection.makefile("rb") as reader:
            reader.read(24)
            connection.sendall(encode_frame(FRAME_SETTINGS, 0, 0) + encode_frame(FRAME_SETTINGS, 1, 0))
            while len(header := reader.read(9)) == 9:
                reader.read(int.from_bytes(header[:3], "big"))
                frame_type, flags, stream_id = struct.unpack(">BBI", header[3:])
                if frame_type in (FRAME_DATA, FRAME_HEADERS) and flags & 1:
                    frames = [encode_frame(FRAME_DATA, 0, stream_id, body[offset:offset + 16384]) for offset in range(0, len(body), 16384)]
                    connection.sendall(encode_frame(FRAME_HEADERS, 4, stream_id, b"\x88\x0f\x10\x11application/proto") + b"".join(frames) + encode_frame(FRAME_DATA, 1, stream_id))
    except OSError:
        pass


def accept_clients(listener, body):
    while True:
        start_thread(serve_listing, listener.accept()[0], body)


create_proxied_council(4, "--policy", write_text("policy.cedar", POLICY))
start_members()
key = load_private_key(COUNCIL_DIRECTORY + "/keys/eng-0000")
template = base64.b64decode(json.loads(run_bulwark("sign", "request", "--action", "pump.start", "--resource", "pump/1", expected_code=0).stdout)["request"])


def create_pending_entry(_):
    request = sign_with_other_key(template[:11] + os.urandom(7) + template[18:], key)  # with a new ID
    response = call_method(0, "Submit", {"request": base64.b64encode(request).decode()})
    return int(response["summary"]["index"]), base64.b64decode(response["certificate"])


with ThreadPoolExecutor(8) as executor:
    certificates = list(executor.map(create_pending_entry, range(1 if IS_CONTROL else 400)))
require_condition(wait_until(lambda: read_metric(0, "bulwark_pending_requests") == 0), "the requests did not expire within 30 s")
stop_process(members[3])
tls_context = create_member_context(3, ssl.PROTOCOL_TLS_SERVER)
tls_context.set_alpn_protocols(["h2"])
response_body = b"".join(bytes([10, len(encoded) & 127 | 128, len(encoded) >> 7]) + encoded for _, encoded in sorted(certificates))
start_thread(accept_clients, socket.create_server(("127.0.0.1", BASE_PORT + 3 * 3 + 101)), response_body)
inbound_delays[None] = 0.015
started_at = time.monotonic()
result = run_bulwark("pending", "--site", "south", key="eng-0001")
check_promise(result.returncode == 0, f"`pending` exits {result.returncode} after {time.monotonic() - started_at:.1f} s, expected 0: {result.stderr.strip()}")
exit_with_result()

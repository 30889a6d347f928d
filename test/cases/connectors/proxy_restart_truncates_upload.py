#!/usr/bin/env python3
"""Expected: after SIGTERM, the proxy finishes the upload whose approval it has redeemed.
Actual: it exits after 30 s, and the service gets a part of the approved image. CONTROL=1 sends no signal."""
from connectors_helpers import *

IMAGE, UPLOAD_SECONDS = os.urandom(32 << 20), 35
start_council()
listener = socket.create_server(("127.0.0.1", SERVER_PORT))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
listener.settimeout(30)
proxy = start_proxy()
request_id, headers = create_certificate_header("pump.start", "pump/east/0001", "--context", "sha256=" + hashlib.sha256(IMAGE).hexdigest())
client = http.client.HTTPConnection("127.0.0.1", PROXY_PORT, timeout=30)
client.request("PUT", "/pumps/east/0001/program", IMAGE, headers)
connection = listener.accept()[0]
connection.settimeout(30)
reader, received_size, started_at = connection.makefile("rb"), 0, time.monotonic()
while reader.readline().strip():
    pass
if not IS_CONTROL:
    proxy.terminate()
# The service reads 640 KiB/s for UPLOAD_SECONDS, and then the rest at once.
try:
    while received_size < len(IMAGE) and (chunk := reader.read(64 << 10)):
        received_size += len(chunk)
        time.sleep(0.1 if time.monotonic() - started_at < UPLOAD_SECONDS and proxy.poll() is None else 0)
    connection.sendall(b"HTTP/1.1 204 No Content\r\n\r\n")
except ConnectionError:
    pass
check_result(received_size == len(IMAGE), f"the service got {received_size} of {len(IMAGE)} approved bytes; approval {get_use(request_id)}, proxy exit code {proxy.poll()}")
exit_with_result()

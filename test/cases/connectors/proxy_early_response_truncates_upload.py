#!/usr/bin/env python3
"""Expected: a service that answers 202 and then reads the body gets all approved bytes, or the client gets an error.
Actual: the proxy closes the connection in the middle of the body, and returns 202. CONTROL=1 has the service answer after the body."""
from connectors_helpers import *

IMAGE, RESPONSE = os.urandom(16 << 20), b"HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n"
received_sizes = []


def serve_uploads():
    while True:
        connection, received_size = listener.accept()[0], 0
        with connection, connection.makefile("rb") as reader:
            while reader.readline().strip():
                pass
            connection.sendall(b"" if IS_CONTROL else RESPONSE)
            try:
                while received_size < len(IMAGE) and (chunk := reader.read(64 << 10)):
                    received_size += len(chunk)
                    time.sleep(0.01)
                connection.sendall(RESPONSE if IS_CONTROL else b"")
            except ConnectionError:
                pass
        received_sizes.append(received_size)


start_council()
listener = socket.create_server(("127.0.0.1", SERVER_PORT))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
threading.Thread(target=serve_uploads, daemon=True).start()
start_proxy()
request_id, headers = create_certificate_header("pump.start", "pump/east/0001", "--context", "sha256=" + hashlib.sha256(IMAGE).hexdigest())
response = send_proxy_request("PUT", "/pumps/east/0001/program", headers, IMAGE)
require_condition(wait_until(lambda: received_sizes), f"the service got no request: status {response.status}, {response.text}")
check_result(received_sizes == [len(IMAGE)] or response.status >= 500,
             f"the client got status {response.status}, and the service {received_sizes[0]} of {len(IMAGE)} approved bytes; approval {get_use(request_id)}")
print(read_text("proxy.log"))
exit_with_result()

#!/usr/bin/env python3
"""A service that reads every 0.1 s must not cause 504. CONTROL=1 raises --upstream-timeout above the upload's duration."""
from http_mocks import *

BODY, READ_SIZE = os.urandom(400_000), 4000
read_times = []


def serve_upload(listener):
    while not read_times:
        connection, _ = listener.accept()
        with connection, connection.makefile("rb", READ_SIZE) as reader:
            if reader.readline():
                http.client.parse_headers(reader)
                for _ in range(len(BODY) // READ_SIZE):
                    reader.read(READ_SIZE)
                    read_times.append(time.monotonic())
                    time.sleep(0.1)
                connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")


start_council()
listener = socket.create_server(("127.0.0.1", SERVER_PORT))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8192)  # so that TCP acknowledgements show the progress
threading.Thread(target=serve_upload, args=[listener], daemon=True).start()
start_proxy("--upstream-timeout", "60s" if os.environ.get("CONTROL") == "1" else "4s")
_, header = create_certificate_header("pump.start", "pump/east/0001", "--context", "sha256=" + hashlib.sha256(BODY).hexdigest())
status = send_proxy_request("PUT", "/pumps/east/0001/program", header, BODY, timeout=60).status
if not read_times:
    print(f"SETUP ERROR: status {status}, and the service read nothing")
    sys.exit(2)
if status != 200:
    print(f"BUG: status {status}, expected 200; the service's last read was {time.monotonic() - read_times[-1]:.2f} s earlier")
    sys.exit(1)

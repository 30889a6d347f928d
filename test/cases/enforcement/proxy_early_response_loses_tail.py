#!/usr/bin/env python3
"""The client must not get a success for a body whose end stayed in the proxy's send buffer. CONTROL=1: the service only answers and reads."""
from http_mocks import *

from concurrent.futures import ThreadPoolExecutor

BODY = os.urandom(200_000)


def serve_upload(trigger):
    """Answers before it reads the body, and returns the number of bytes that it then read."""
    while True:
        connection, _ = listener.accept()
        with connection, connection.makefile("rb") as reader:
            if not reader.readline():
                continue
            http.client.parse_headers(reader)
            connection.sendall(b"HTTP/1.1 202 Accepted\r\nContent-Length: 2\r\n\r\nok")
            time.sleep(2)
            byte_count = 0
            try:
                if trigger == "sends CRLF after its response":
                    connection.sendall(b"\r\n")
                while trigger != "closes the connection" and byte_count < len(BODY) and (chunk := reader.read1()):
                    byte_count += len(chunk)
            except ConnectionError:
                pass
            return byte_count


start_council()
listener = socket.create_server(("127.0.0.1", SERVER_PORT))
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32768)
listener.settimeout(30)
start_proxy()
for trigger in ["only reads"] if os.environ.get("CONTROL") == "1" else ["sends CRLF after its response", "closes the connection"]:
    _, header = create_certificate_header("pump.start", "pump/east/0001", "--context", "sha256=" + hashlib.sha256(BODY).hexdigest())
    with ThreadPoolExecutor() as executor:
        upload = executor.submit(serve_upload, trigger)
        status = send_proxy_request("PUT", "/pumps/east/0001/program", header, BODY).status
    check_condition(status == (202 if upload.result() == len(BODY) else 502), f"the service {trigger}: status {status}, {upload.result()} of {len(BODY)} bytes read")
if failures:
    print("BUG: the client got a success for a truncated upload:", failures)
sys.exit(1 if failures else 0)

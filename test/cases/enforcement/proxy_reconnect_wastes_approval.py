#!/usr/bin/env python3
"""A redemption that takes over 1 s must reach a service that accepts one connection at a time. CONTROL=1 pauses no member."""
from http_mocks import *

request_lines = []


def serve_connections():
    """Listens only between connections, like a device with one socket or `while :; do nc -l ...; done`."""
    while True:
        with socket.create_server(("127.0.0.1", SERVER_PORT)) as listener:
            connection, _ = listener.accept()
        with connection, connection.makefile("rb") as reader:
            if request_line := reader.readline():
                http.client.parse_headers(reader)
                request_lines.append(request_line)
                connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
        time.sleep(0.5)


start_council()
threading.Thread(target=serve_connections, daemon=True).start()
start_proxy()
request_id, header = create_certificate_header("floodgate.open", "floodgate/east/0001", "--context", "percent=20")
if os.environ.get("CONTROL") != "1":
    for member_id in (0, 1):
        members[member_id].send_signal(signal.SIGSTOP)
        threading.Timer(2, members[member_id].send_signal, [signal.SIGCONT]).start()
response = send_proxy_request("POST", "/gates/east/0001/open?percent=20", header)
use = get_use(request_id)
print(f"status {response.status}, approval {use}, requests {request_lines}")
if use == "redeemed" and not request_lines:
    print("BUG: the proxy closed a working connection after the redemption, so the approval is used and the service got no request")
    sys.exit(1)

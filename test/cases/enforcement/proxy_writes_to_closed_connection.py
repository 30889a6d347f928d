#!/usr/bin/env python3
"""A service that closes its idle connections during a redemption of 0.6 s, and keeps listening, must still get the request. CONTROL=1 closes none."""
from http_mocks import *

request_lines, connections = [], []


def serve_connection(connection):
    with connection, connection.makefile("rb") as reader:
        if request_line := reader.readline():
            http.client.parse_headers(reader)
            request_lines.append(request_line)
            connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")


def accept_connections(listener):
    while True:
        connections.append(listener.accept()[0])
        threading.Thread(target=serve_connection, args=[connections[-1]], daemon=True).start()


def close_idle_connections():
    """Acts like a graceful reload, or the replacement of a worker process."""
    for connection in connections:
        connection.shutdown(socket.SHUT_RDWR)


start_council()
threading.Thread(target=accept_connections, args=[socket.create_server(("127.0.0.1", SERVER_PORT))], daemon=True).start()
start_proxy()
request_id, header = create_certificate_header("floodgate.open", "floodgate/east/0001", "--context", "percent=20")
for member_id in (2, 3):
    members[member_id].send_signal(signal.SIGSTOP)
    threading.Timer(0.6, members[member_id].send_signal, [signal.SIGCONT]).start()
if os.environ.get("CONTROL") != "1":
    threading.Timer(0.3, close_idle_connections).start()
started_at = time.monotonic()
response = send_proxy_request("POST", "/gates/east/0001/open?percent=20", header)
print(f"status {response.status} after {time.monotonic() - started_at:.2f} s")
check_condition(len(request_lines) == 1, f"the service got {len(request_lines)} requests, expected 1; the approval is {get_use(request_id)}")
sys.exit(1 if failures else 0)

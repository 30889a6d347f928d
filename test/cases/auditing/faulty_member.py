"""Replaces one member of the test council with a mock of its `/log/frames` and `/log/checkpoint` endpoints."""
from auditing_helpers import *
from log_frames import *

import http.server, ssl, threading, urllib.parse

FAULTY_MEMBER_ID, PKCS8_PREFIX = 3, bytes.fromhex("302e020100300506032b657004220420")


def start_faulty_member(select_frames, checkpoint=b""):
    """select_frames(first_height, last_height) returns the response body, or b"" for status 404. Returns the member's site."""
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            query = urllib.parse.parse_qs(urllib.parse.urlparse(self.path).query)
            body = checkpoint if self.path == "/log/checkpoint" else b""
            if "first" in query:
                body = select_frames(int(query["first"][0]), int(query["last"][0]))
            self.send_response(200 if body else 404)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_):
            pass

    stop_process(members.pop(FAULTY_MEMBER_ID))
    key_directory = directories[FAULTY_MEMBER_ID] + "/keys/"
    with open("tls.der", "wb") as file:
        file.write(PKCS8_PREFIX + read_private_key(key_directory + ("transport-1" if os.path.exists(key_directory + "transport-1") else "transport-0"))[:32])
    for command in ("openssl pkey -inform DER -in tls.der -out tls.key", "openssl req -x509 -key tls.key -subj /CN=member -out tls.crt"):
        subprocess.run(command.split(), check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain("tls.crt", "tls.key")
    server = http.server.ThreadingHTTPServer(("127.0.0.1", BASE_PORT + 3 * FAULTY_MEMBER_ID + 1), Handler)
    server.socket, server.handle_error = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False), lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return run_json("council", "show")["members"][FAULTY_MEMBER_ID]["site"]

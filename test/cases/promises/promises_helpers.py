"""A council whose peer and API ports are behind TCP proxies, with which a case delays or cuts links."""
import base64, datetime, hashlib, http.client, queue, socket, ssl, struct, threading

from cryptography import x509
from cryptography.hazmat.primitives import serialization

from harness import *

IS_CONTROL = bool(os.environ.get("CONTROL"))
# Members that are cut off from their peers, and members that are cut off from clients.
partitioned_ids, unreachable_ids = set(), set()
# The delay in seconds of all peer traffic to a member, by member ID. The key None is for client traffic in each direction.
inbound_delays = {}


def require_condition(is_satisfied, description):
    if not is_satisfied:
        print("SETUP ERROR:", description)
        sys.exit(2)


def check_promise(is_satisfied, description):
    print("ok  " if is_satisfied else "BUG:", description, flush=True)
    if not is_satisfied:
        failures.append(description)


def exit_with_result():
    sys.exit(1 if failures else 0)


def report_exception(*exception_info):
    """Exit code 1 means that the bug exists, so an exception must give 2."""
    sys.__excepthook__(*exception_info)
    stop_processes()
    os._exit(2)


sys.excepthook = report_exception


def get_member_directory(member_id):
    return f"{COUNCIL_DIRECTORY}/members/{member_id:02}"


def read_metric(member_id, name):
    return next((float(line.split()[1]) for line in fetch_operations_path(member_id, "metrics").splitlines() if line.startswith(name + " ")), None)


def load_private_key(path):
    return serialization.load_ssh_private_key(read_text(path).encode(), None)


def read_council_id():
    return bytes.fromhex(json.loads(read_text(COUNCIL_DIRECTORY + "/council.json"))["council_id"])


def find_dialer(connection):
    """Returns the ID of the member that opened connection, or None."""
    source, destination = connection.getpeername()[1], connection.getsockname()[1]
    with open("/proc/net/tcp") as table:
        links = {f"socket:[{row[9]}]" for row in map(str.split, table) if row[1].endswith(f":{source:04X}") and row[2].endswith(f":{destination:04X}")}
    for member_id, process in list(members.items()):
        for descriptor in os.listdir(f"/proc/{process.pid}/fd") if process.returncode is None else []:
            try:
                if os.readlink(f"/proc/{process.pid}/fd/{descriptor}") in links:
                    return member_id
            except OSError:
                continue
    return None


def start_thread(function, *arguments):
    threading.Thread(target=function, args=arguments, daemon=True).start()


def read_chunks(source, chunks, receiver_id):
    try:
        while data := source.recv(65536):
            chunks.put((time.monotonic() + inbound_delays.get(receiver_id, 0), data))
    except OSError:
        pass
    chunks.put(None)


def write_chunks(source, destination, chunks, is_cut):
    try:
        while (chunk := chunks.get()) and not is_cut():
            time.sleep(max(0, chunk[0] - time.monotonic()))
            destination.sendall(chunk[1])
    except OSError:
        pass
    for connection in (source, destination):
        try:
            connection.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def forward_connection(connection, member_id, port, is_peer_port):
    try:
        dialer_id = find_dialer(connection) if is_peer_port else None

        def is_cut():
            return dialer_id is None or {member_id, dialer_id} & partitioned_ids if is_peer_port else member_id in unreachable_ids

        if is_cut():
            raise OSError("the link is cut")
        upstream = socket.create_connection(("127.0.0.1", port))
    except OSError:
        connection.close()
        return
    for source, destination, receiver_id in ((connection, upstream, member_id if is_peer_port else None), (upstream, connection, dialer_id)):
        source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        chunks = queue.SimpleQueue()
        start_thread(read_chunks, source, chunks, receiver_id)
        start_thread(write_chunks, source, destination, chunks, is_cut)


def accept_connections(listener, *arguments):
    while True:
        start_thread(forward_connection, listener.accept()[0], *arguments)


def create_proxied_council(member_count=4, *options):
    """Creates the council and its proxies, and starts no member."""
    run_bulwark("init", "--dir", COUNCIL_DIRECTORY, "--members", member_count, "--base-port", BASE_PORT, *options, expected_code=0)
    for member_id in range(member_count):
        path = get_member_directory(member_id) + "/config.json"
        for offset, field in enumerate(("peer_listen", "api_listen")):
            public_port = BASE_PORT + 3 * member_id + offset
            write_text(path, json.dumps({**json.loads(read_text(path)), field: f"127.0.0.1:{public_port + 100}"}))
            start_thread(accept_connections, socket.create_server(("127.0.0.1", public_port)), member_id, public_port + 100, offset == 0)


def call_method(member_id, method, body, key=None):
    """Calls a method of one member as the curl recipe does, and returns the JSON response or error."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    headers = {"Content-Type": "application/json"}
    if key:
        headers["Authorization"] = run_bulwark("sign", "token", "--member", member_id, key=key, expected_code=0).stdout.strip()
    connection = http.client.HTTPSConnection("127.0.0.1", BASE_PORT + 3 * member_id + 1, timeout=30, context=context)
    connection.request("POST", "/bulwark.v1.CouncilService/" + method, json.dumps(body), headers)
    return json.loads(connection.getresponse().read())


def create_member_context(member_id, protocol):
    """Returns a TLS context with the member's transport key."""
    key, now = load_private_key(get_member_directory(member_id) + "/keys/transport-0"), datetime.datetime.now()
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "member")])
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, now - datetime.timedelta(1), now + datetime.timedelta(1)).sign(key, None)
    private_bytes = key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    context = ssl.SSLContext(protocol)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(write_text("peer.pem", (private_bytes + certificate.public_bytes(serialization.Encoding.PEM)).decode()))
    return context


def connect_as_peer(sender_id, receiver_id):
    """Opens a peer connection with the transport key of sender_id, which must be greater than receiver_id."""
    context = create_member_context(sender_id, ssl.PROTOCOL_TLS_CLIENT)
    context.set_alpn_protocols(["bulwark-peer/4"])
    connection = context.wrap_socket(socket.create_connection(("127.0.0.1", BASE_PORT + 3 * receiver_id), 5))
    connection.sendall(os.urandom(8) + bytes(8))
    require_condition(len(connection.recv(16)) == 16, f"member {receiver_id} sent no hello")
    return connection


def send_peer_message(connection, message_type, fields):
    connection.sendall(struct.pack(">IBB", 1 << 24 | len(fields) + 2, 4, message_type) + fields)


def sign_prepare_vote(member_id, epoch, view, height, block_hash):
    fields = struct.pack(">QQQ", epoch, view, height) + block_hash
    key = load_private_key(get_member_directory(member_id) + "/keys/signing-0")
    return b"\x01" + fields + bytes([member_id]) + key.sign(b"bulwark/prepare/v1\0" + read_council_id() + fields)


def sign_with_other_key(request, key):
    """Returns the encoded request with the key ID and the signature of key."""
    key_id = hashlib.sha256(b"bulwark/key-id/v1\0\x01" + key.public_key().public_bytes_raw()).digest()[:4]
    offset = 19 + request[18]
    unsigned = request[:offset] + key_id + request[offset + 4:-64]
    return unsigned + key.sign(b"bulwark/request/v1\0" + read_council_id() + unsigned)

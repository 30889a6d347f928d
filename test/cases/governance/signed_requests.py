"""Signs requests as docs/formats-entries.md specifies, and submits them as Connect JSON."""
from governance_helpers import *

import base64, functools, hashlib, http.client, ssl, struct, threading, uuid

from cryptography.hazmat.primitives import serialization

REQUEST_KINDS = {"action": 1, "review": 2, "cancel": 3, "redeem": 4, "revoke": 5, "governance": 6, "upload": 7}
thread_state = threading.local()


@functools.cache
def load_key(name):
    return serialization.load_ssh_private_key(read_text(f"{COUNCIL_DIRECTORY}/keys/{name}").encode(), None)


@functools.cache
def read_council_id():
    return bytes.fromhex(json.loads(read_text(COUNCIL_DIRECTORY + "/council.json"))["council_id"])


def get_key_id(key):
    return hashlib.sha256(b"bulwark/key-id/v1\0\x01" + key.public_key().public_bytes_raw()).digest()[:4]


def encode_text(text):
    return bytes([len(text.encode())]) + text.encode()


def call_method(method, body, headers={}):
    """Calls member 0, and returns the JSON response or error."""
    if not hasattr(thread_state, "connection"):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        thread_state.connection = http.client.HTTPSConnection("127.0.0.1", BASE_PORT + 1, timeout=30, context=context)
    thread_state.connection.request("POST", "/bulwark.v1.CouncilService/" + method, json.dumps(body).encode(), {"Content-Type": "application/json", **headers})
    return json.loads(thread_state.connection.getresponse().read())


def submit_request(principal, kind, body, version=1, flags=0, justification="", key=None):
    """Returns the request's ID, its encoding as a target, and the response."""
    request_id = bytearray(int(time.time() * 1000).to_bytes(6, "big") + os.urandom(10))
    request_id[6], request_id[8], key = request_id[6] & 0x0f | 0x70, request_id[8] & 0x3f | 0x80, key or load_key(principal)
    prefix = bytes([version, REQUEST_KINDS[kind]]) + request_id + encode_text(principal)
    suffix = struct.pack(">BH", flags, len(justification.encode())) + justification.encode() + body
    unsigned = prefix + get_key_id(key) + suffix
    encoded = unsigned + key.sign(b"bulwark/request/v1\0" + read_council_id() + unsigned)
    target = encode_text(principal) + request_id + hashlib.sha256(b"bulwark/request-digest/v1\0" + prefix + bytes(4) + suffix).digest()
    return str(uuid.UUID(bytes=bytes(request_id))), target, call_method("Submit", {"request": base64.b64encode(encoded).decode()})

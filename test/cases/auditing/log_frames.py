"""Reads and writes log frames, as package logstore and docs/formats.md specify them."""
import base64, hashlib, io, struct

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

HEADER_SIZE, STATEMENT_SIZE = 194, 57
CRC_TABLE = list(range(256))
for _ in range(8):
    CRC_TABLE = [value >> 1 ^ (0x82F63B78 if value & 1 else 0) for value in CRC_TABLE]


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum = CRC_TABLE[(checksum ^ byte) & 255] ^ checksum >> 8
    return checksum ^ 0xFFFFFFFF


def compute_sha256(data):
    return hashlib.sha256(data).digest()


def read_private_key(path):
    """Returns the seed and the public key of an unencrypted OpenSSH Ed25519 key."""
    with open(path) as file:
        data = base64.b64decode("".join(file.read().splitlines()[1:-1]))
    offset = data.index(b"ssh-ed25519", data.index(b"ssh-ed25519") + 1) + len(b"ssh-ed25519") + 4 + 32 + 4
    return data[offset:offset + 64]


def read_varint(stream):
    value = 0
    for shift in range(0, 70, 7):
        byte = stream.read(1)[0]
        value |= (byte & 127) << shift
        if byte < 128:
            return value


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def decode_snappy(stream):
    size, output = read_varint(stream), bytearray()
    while len(output) < size:
        tag = stream.read(1)[0]
        kind, length = tag & 3, (tag >> 2) + 1
        if kind == 0:
            output += stream.read(length if length <= 60 else int.from_bytes(stream.read(length - 60), "little") + 1)
            continue
        if kind == 1:
            length, offset = (tag >> 2 & 7) + 4, tag >> 5 << 8 | stream.read(1)[0]
        else:
            offset = int.from_bytes(stream.read(2 if kind == 2 else 4), "little")
        start = len(output) - offset
        output += (output[start:start + length] * (length // offset + 1))[:length]
    return bytes(output)


def encode_snappy(data):
    return encode_varint(len(data)) + bytes([63 << 2]) + struct.pack("<I", len(data) - 1) + data


def get_height(header):
    return struct.unpack_from(">Q", header, 104)[0]


def get_time(header):
    return struct.unpack_from(">Q", header, 145)[0]


def get_log_size(header):
    return struct.unpack_from(">Q", header, 153)[0]


def hash_header(header):
    return compute_sha256(b"bulwark/header/v1\0" + header)


class Frame:
    def __init__(self, record):
        stream = io.BytesIO(record[9:-4])
        self.parent = stream.read(HEADER_SIZE)
        self.frontier = [stream.read(32) for _ in range(struct.unpack(">H", stream.read(2))[0])]
        self.last, self.certified = stream.read(HEADER_SIZE), b""
        if stream.read(1)[0]:
            prefix = stream.read(HEADER_SIZE + STATEMENT_SIZE + 1)
            bitmap = stream.read(prefix[-1])
            self.certified = prefix + bitmap + stream.read(64 * bin(int.from_bytes(bitmap, "big")).count("1"))
        self.compressed = stream

    def parse_payload(self):
        stream, block_count = io.BytesIO(decode_snappy(self.compressed)), get_height(self.last) - get_height(self.parent)
        self.proposers = stream.read(block_count)
        self.entry_counts, self.times = [read_varint(stream) for _ in range(block_count)], [get_time(self.parent)]
        for _ in range(block_count):
            self.times.append(self.times[-1] + read_varint(stream))
        del self.times[0]
        self.entries = [stream.read(size) for size in [read_varint(stream) for _ in range(sum(self.entry_counts))]]

    def derive_last_header(self):
        header, frontier, entries = self.parent, list(self.frontier), iter(self.entries)
        log_size = get_log_size(header)
        for proposer, entry_count, block_time in zip(self.proposers, self.entry_counts, self.times):
            for _ in range(entry_count):
                frontier.append(compute_sha256(b"\0" + next(entries)))
                log_size += 1
                while len(frontier) > bin(log_size).count("1"):
                    frontier[-2:] = [compute_sha256(b"\1" + frontier[-2] + frontier[-1])]
            root = frontier[-1]
            for node in reversed(frontier[:-1]):
                root = compute_sha256(b"\1" + node + root)
            header = self.last[:104] + struct.pack(">Q32sBQQ32sB", get_height(header) + 1, hash_header(header), proposer, block_time, log_size, root, 0)
        return header

    def certify_last_header(self, private_keys):
        """private_keys holds the keys of the members with the IDs from 0, at most 8."""
        fields = self.last[96:104] + struct.pack(">QQ", 0, get_height(self.last)) + hash_header(self.last)
        signatures = [Ed25519PrivateKey.from_private_bytes(key[:32]).sign(b"bulwark/commit/v1\0" + self.last[:32] + fields) for key in private_keys]
        self.certified = self.last + b"\2" + fields + bytes([1, (1 << len(signatures)) - 1]) + b"".join(signatures)

    def encode_record(self):
        time_steps = [later - earlier for earlier, later in zip([get_time(self.parent)] + self.times, self.times)]
        payload = self.proposers + b"".join(map(encode_varint, self.entry_counts + time_steps + list(map(len, self.entries)))) + b"".join(self.entries)
        body = self.parent + struct.pack(">H", len(self.frontier)) + b"".join(self.frontier) + self.last + bytes([bool(self.certified)]) + self.certified + encode_snappy(payload)
        record = b"BWLF\1" + struct.pack(">I", len(body)) + body
        return record + struct.pack(">I", compute_crc32c(record))

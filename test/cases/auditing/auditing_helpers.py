"""Extends runbooks_harness.py with the audit commands."""
import os, sys

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "runbooks"))
from runbooks_harness import *


def run_audit(*arguments, **options):
    return run_bulwark("audit", *arguments, key="auditor-0", **options)


def format_result(result):
    return f"exit {result.returncode}: {(result.stdout[:300] + result.stderr[-600:]).strip()!r}"


def start_history_council(entry_count, rate=300):
    create_history(entry_count, rate)
    start_member(*range(4))
    require_condition(wait_until_ready(timeout=90), "the members are not ready after 90 s")


def rotate_member_keys(*names):
    descriptor_paths = rotate_keys(*names)
    review = approve_proposal(propose_members(*descriptor_paths))
    require_condition("is in force." in review.stderr and wait_until_ready(), f"the rotation failed, {format_result(review)}")


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)


def split_records(data):
    """Returns the encoded frames at the start of data."""
    records, offset = [], 0
    while data[offset:offset + 4] == b"BWLF":
        size = 13 + struct.unpack_from(">I", data, offset + 5)[0]
        records.append(data[offset:offset + size])
        offset += size
    return records


def read_bytes(path):
    with open(path, "rb") as file:
        return file.read()

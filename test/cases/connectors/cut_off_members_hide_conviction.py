#!/usr/bin/env python3
"""Expected: `evidence list` shows a logged conviction, or exits 4 if only stale members answer.
Actual: it prints an empty list and exits 0. CONTROL=1 keeps members 4 and 5 connected until they have the conviction."""
from connectors_helpers import *

import struct
from cryptography.hazmat.primitives import serialization


def sign_prepare_vote(block_hash):
    fields = struct.pack(">QQQ", 1, 0, 20) + block_hash
    return b"\x01" + fields + b"\x03" + signing_key.sign(b"bulwark/prepare/v1\0" + council_id + fields)


def kill_majority():
    for member_id in range(4):
        members[member_id].kill()
        members[member_id].wait()


run_bulwark("init", "--dir", COUNCIL_DIRECTORY, "--members", 6, "--base-port", BASE_PORT, expected_code=0)
start_members(range(6))
signing_key = serialization.load_ssh_private_key(read_text(COUNCIL_DIRECTORY + "/members/03/keys/signing-0").encode(), None)
council_id = bytes.fromhex(json.loads(read_text(COUNCIL_DIRECTORY + "/council.json"))["council_id"])
with open("proof.evidence", "wb") as file:
    public_key = signing_key.public_key().public_bytes(serialization.Encoding.Raw, serialization.PublicFormat.Raw)
    file.write(b"BWEV\x01" + public_key + sign_prepare_vote(b"\x01" * 32) + sign_prepare_vote(b"\x02" * 32))
if not IS_CONTROL:
    for member_id in (4, 5):
        members[member_id].send_signal(signal.SIGSTOP)
    # The restart closes the connections, so no later block waits in the socket buffers of members 4 and 5.
    kill_majority()
    start_members(range(4))
run_bulwark("evidence", "submit", "proof.evidence", "--timeout", "30s", key="auditor-0", expected_code=0)
time.sleep(4)
kill_majority()
for member_id in (4, 5):
    members[member_id].send_signal(signal.SIGCONT)
result = run_bulwark("evidence", "list", "--json", "--timeout", "5s", key="auditor-0")
require_condition(result.returncode in (0, 4), result.stderr)
check_result(result.returncode == 4 or json.loads(result.stdout)["evidence"],
             f"4 s after the conviction of member 3, evidence list exits {result.returncode} with {result.stdout.strip()[:80]}")
exit_with_result()

#!/usr/bin/env python3
"""Step 1 of "Convicted member" must not call a logged proof invalid after a key rotation. The control rotates no key."""
from runbooks_harness import *

from cryptography.hazmat.primitives import serialization


def sign_prepare_vote(block_hash: bytes) -> bytes:
    fields = struct.pack(">QQQ", 2, 0, 20) + block_hash
    return b"\x01" + fields + b"\x03" + signing_key.sign(b"bulwark/prepare/v1\0" + council_id + fields)


start_test_council()
if not IS_CONTROL:
    require_condition("is in force." in approve_proposal(propose_members(*rotate_keys(*range(4)))).stderr, "the keys are not rotated")
signing_key = serialization.load_ssh_private_key(read_text(max(glob.glob(directories[3] + "/keys/signing-*"))).encode(), None)
council_id = bytes.fromhex(json.loads(read_text(COUNCIL_DIRECTORY + "/council.json"))["council_id"])
with open("proof.evidence", "wb") as file:
    public_key = signing_key.public_key().public_bytes(serialization.Encoding.Raw, serialization.PublicFormat.Raw)
    file.write(b"BWEV\x01" + public_key + sign_prepare_vote(b"\x01" * 32) + sign_prepare_vote(b"\x02" * 32))
run_bulwark("evidence", "submit", "proof.evidence", key="auditor-0", expected_code=0)
require_condition("CONVICTED" in print_result(run_bulwark("evidence", "list", "--out", "proofs", key="admin-0")).stdout, "member 3 is not convicted")
result = print_result(run_bulwark("evidence", "verify", *glob.glob("proofs/member-03-entry-*.evidence"), key="admin-0"))
exit_with_bug_if(result.returncode != 0 and "council update" not in result.stderr, "a logged proof is called invalid, with no hint that council.json is old")

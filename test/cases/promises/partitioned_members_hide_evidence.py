#!/usr/bin/env python3
"""Two of six members are cut off from their peers, and the other four then log a conviction and remove a role. 5 s later `evidence list` must not report
an empty list, nor GetIdentity the old role. Both do. CONTROL=1 leaves the partition out. Six members are the fewest for which f + 1 can lag behind a quorum."""
from promises_helpers import *

create_proxied_council(6)
start_members(range(6))
request_approval(expected_code=0)
if not IS_CONTROL:
    partitioned_ids.update({4, 5})
with open("proof.evidence", "wb") as file:
    file.write(b"BWEV\x01" + load_private_key(get_member_directory(3) + "/keys/signing-0").public_key().public_bytes_raw())
    file.writelines(sign_prepare_vote(3, 1, 0, 1000, bytes([value]) * 32) for value in (1, 2))
unreachable_ids.update({4, 5})
run_bulwark("evidence", "submit", "proof.evidence", key="auditor-0", expected_code=0)
apply_governance("put-principal", "eng-0001", "--role", "visitor")
require_condition("prepare" in run_bulwark("evidence", "list", key="auditor-0", expected_code=0).stdout, "the quorum does not list the evidence")
time.sleep(5)
unreachable_ids.symmetric_difference_update(range(6))  # the reader is on the side of members 4 and 5

result = run_bulwark("evidence", "list", "--timeout", "3s", key="auditor-0")
check_promise(result.returncode != 0 or "prepare" in result.stdout, f"`evidence list` exits {result.returncode} with {result.stdout.strip()!r}, expected the conviction or exit code 4")
identity = call_method(4, "GetIdentity", {}, "eng-0001")
check_promise("engineer" not in identity.get("roles", []), f"GetIdentity returns {identity}, expected the role visitor or a refusal")
exit_with_result()

#!/usr/bin/env python3
"""The stolen key of eng-0000 is replaced and revoked. Member 3 is faulty and has that key. It gets a request that the new key signed, signs the same content with
the revoked key, and forwards that copy to the leader. The client fails over to honest members, and must get the approval that the policy gives.
It gets a certified denial, key_inactive, for every request. With CONTROL=1 member 3 forwards the request unchanged."""
from promises_helpers import *

FORWARD_TYPE = 10

start_council()
run_bulwark("keygen", "replacement", "--no-passphrase", expected_code=0)
require_condition(apply_governance("rotate-key", "eng-0000", "--old", COUNCIL_DIRECTORY + "/keys/eng-0000.pub", "--new", "replacement.pub")["outcome"] == "accepted", "rotate-key was denied")
stop_process(members[3])  # the script is member 3 from here on
revoked_key = load_private_key(COUNCIL_DIRECTORY + "/keys/eng-0000")
for _ in range(3):
    options = ("--as", "eng-0000", "--action", "pump.start", "--resource", "pump/east/0001", "--id", run_bulwark("new-id", expected_code=0).stdout.strip())
    # These are the bytes that `bulwark request` sends to its nearest member.
    request = base64.b64decode(json.loads(run_bulwark("sign", "request", *options, key="./replacement", expected_code=0).stdout)["request"])
    if not IS_CONTROL:
        request = sign_with_other_key(request, revoked_key)
    log_size = read_metric(0, "bulwark_log_size")
    with connect_as_peer(3, int(read_metric(0, "bulwark_leader"))) as connection:
        send_peer_message(connection, FORWARD_TYPE, b"\x00\x00\x01" + len(request).to_bytes(3, "big") + request)
        wait_until(lambda: read_metric(0, "bulwark_log_size") > log_size, 2)
    result = run_bulwark("request", *options, key="./replacement")
    check_promise(result.returncode == 0, f"a request signed by the active key exits {result.returncode}, expected 0: {(result.stdout + result.stderr).splitlines()[0]}")
exit_with_result()

#!/usr/bin/env python3
"""A removed member that still runs must answer GetCouncil, which a client calls without a TLS server name to learn of membership changes.
Its TLS handshake panics, and the connection closes. CONTROL=1 rotates the member's keys instead of removing it."""
from promises_helpers import *

run_bulwark("init", "--dir", COUNCIL_DIRECTORY, "--members", 5, "--base-port", BASE_PORT, expected_code=0)
members[4] = start_bulwark("member-4.log", "member", "run", "--dir", get_member_directory(4), "--log-level", "debug")
start_members()
require_condition(wait_until(lambda: fetch_operations_path(4, "readyz")), "member 4 is not ready after 30 s")
if IS_CONTROL:
    run_bulwark("member", "rotate", "--dir", get_member_directory(4), expected_code=0)
apply_governance(*(("put-members", get_member_directory(4) + "/member.json") if IS_CONTROL else ("remove-members", 4)))
require_condition(wait_until(lambda: "following a membership change" in read_text("member-4.log")), "member 4 did not follow the change within 30 s")
try:
    response = call_method(4, "GetCouncil", {})
except OSError as error:
    response = {"error": repr(error)}
check_promise(len(response.get("transitions", [])) == 1, f"GetCouncil at member 4 returns {str(response)[:100]}, expected one transition")
print("Exit code of member 4:", members[4].poll(), *(line[:300] for line in read_text("member-4.log").splitlines() if "panic" in line))
exit_with_result()

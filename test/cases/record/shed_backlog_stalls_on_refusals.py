#!/usr/bin/env python3
"""Members shed a part of one principal's batch, and the principal is then revoked. The idle council refuses every
remaining request, so all calls must end within 30 s. CONTROL=1 revokes another principal."""
from gateway_helpers import *

start_full_council()
principal, other = register_engineers(2)
proposal = run_json("governance", "revoke", other if IS_CONTROL else principal, key="admin-0", expected_code=5)
gateway = Gateway()
gateway.start_calls("batch", [principal], 10000, justificationsize=1000)
require_condition(wait_until(lambda: gateway.get_statistics()["batch"]["open_count"] < 8000), "2,000 calls have not ended after 30 s")
require_condition(review_request("admin-0", proposal["id"], "admin-1")["outcome"] == "accepted", "the review was not accepted")
open_count = gateway.wait_for_calls("batch", 30)["open_count"]
check_promise(open_count == 0, f"{open_count} calls are open 30 s after the revocation, expected 0")
if not IS_CONTROL:
    second_gateway = Gateway()
    second_gateway.start_calls("new client", [principal], 200, justificationsize=1000)
    second_gateway.wait_for_calls("new client", 5)
exit_with_result()

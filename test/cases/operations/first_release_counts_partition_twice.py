#!/usr/bin/env python3
"""A partitioned member of the first release must be replaceable. PREVIOUS_PROGRAM is that release's `bulwark`.

CONTROL=1 stops the member instead."""
import os
import sys

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "durability"))
from peer_links import *

require_condition("PREVIOUS_PROGRAM" in os.environ, "set PREVIOUS_PROGRAM to the absolute path of the first release's bulwark")
start_relayed_council(program=os.environ["PREVIOUS_PROGRAM"])
if IS_CONTROL:
    stop_member(3)
else:
    blocked_links.update(frozenset((3, member_id)) for member_id in range(3))
time.sleep(8)
require_condition(request_pump_start().returncode == 0, "members 0 to 2 certify no request")
print_status()
proposal = print_result(run_bulwark("governance", "put-members", generate_member("new", 3, 10, "south"), key="admin-0"))
check_result(proposal.returncode == 5, "put-members refuses to replace member 3, although members 0 to 2 reach each other")
exit_with_result()

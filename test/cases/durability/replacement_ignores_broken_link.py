#!/usr/bin/env python3
"""`put-members` must refuse a replacement if the machines that stay cannot certify over their links. CONTROL=1 breaks no link."""
from peer_links import *

start_relayed_council()
if not IS_CONTROL:
    blocked_links.add(frozenset((0, 1)))
time.sleep(10)
require_condition(request_pump_start().returncode == 0, "no approval before the replacement")
descriptor_path = generate_member("new", 3, 10, "south")
initialize_member("new")
start_member("new")
proposal = print_result(run_bulwark("governance", "put-members", descriptor_path, "--json", key="admin-0"))
if proposal.returncode == 1 and not IS_CONTROL:
    sys.exit(0)
print_result(run_bulwark("review", "--principal", "admin-0", "--id", json.loads(proposal.stdout)["id"], "--approve", "--yes", key="admin-1"))
check_result(print_result(request_pump_start("30s")).returncode == 0, "the replacement passed both checks, and nothing is certified for 30 s")
print_status()
blocked_links.clear()
require_condition(request_pump_start("15s").returncode == 0, "no approval within 15 s of the link's repair")
exit_with_result()

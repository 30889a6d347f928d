#!/usr/bin/env python3
"""A member whose clock is 3 to 5 s ahead votes for no block, so it must not count as ready. The control has no clock offset."""
from runbooks_harness import *

create_council()
start_member(0, 1, 2)
start_member(3, clock_offset=0 if IS_CONTROL else 3.8)
require_condition(wait_until_ready([0, 1, 2]), "members 0 to 2 are not ready")
descriptor_path = generate_member("replacement", 2, 4, "east")
initialize_member("replacement")
start_member("replacement")
time.sleep(7)
print_status()
proposal = run_bulwark("governance", "put-members", descriptor_path, "--json", key="admin-0")
if proposal.returncode == 1 and "--force" in proposal.stdout + proposal.stderr and not IS_CONTROL:
    exit_with_bug_if(False, "")
require_condition(proposal.returncode == 5, f"put-members exited {proposal.returncode}: {proposal.stderr}")
approve_proposal(json.loads(proposal.stdout)["id"])
is_deciding = wait_until(lambda: request_pump_start("3s").returncode == 0, 8)
print_status()
exit_with_bug_if(not is_deciding, "put-members and review counted a member that cannot vote as ready, and the replacement halted the council")

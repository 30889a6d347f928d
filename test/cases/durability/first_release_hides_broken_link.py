#!/usr/bin/env python3
"""The fault margin must count a broken link between members of the first release. PREVIOUS_PROGRAM is that release's `bulwark`.

CONTROL=1 breaks no link."""
from peer_links import *

require_condition("PREVIOUS_PROGRAM" in os.environ, "set PREVIOUS_PROGRAM to the absolute path of the first release's bulwark")
start_relayed_council(program=os.environ["PREVIOUS_PROGRAM"])
if not IS_CONTROL:
    blocked_links.add(frozenset((0, 1)))
time.sleep(7)
require_condition(request_pump_start().returncode == 0, "no approval before member 3 stops")
print_result(run_bulwark("governance", "put-members", generate_member("new", 3, 10, "south"), key="admin-0"))
if "so 1 more can stop\n" in print_status().stdout:
    stop_member(3)
    check_result(print_result(request_pump_start("20s")).returncode == 0, "status says that 1 more can stop, and after one stop nothing is certified for 20 s")
    blocked_links.clear()
    require_condition(request_pump_start("15s").returncode == 0, "no approval within 15 s of the link's repair")
exit_with_result()

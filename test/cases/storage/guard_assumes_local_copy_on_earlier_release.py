#!/usr/bin/env python3
"""put-members must replace a member of release 263f522 that has evicted the same segment as the upgraded ones, or advise an upgrade that ends the refusal.
The control upgrades it first. PREVIOUS_RELEASE_DIRECTORY holds that release's `bulwark` and `bulwark-lab`."""
from storage_helpers import *
import runbooks_harness

PREVIOUS_DIRECTORY = os.environ.get("PREVIOUS_RELEASE_DIRECTORY", BINARY_DIRECTORY + "/263f522")
runbooks_harness.BINARY_DIRECTORY = PREVIOUS_DIRECTORY  # create_history must write rules version 3
os.environ["HISTORY_CACHE"] = os.environ.get("HISTORY_CACHE", WORK_DIRECTORY) + "/263f522"
os.makedirs(os.environ["HISTORY_CACHE"], exist_ok=True)
create_history(2085000, 10)
start_archive(range(4))
start_member(0, 1, 2)
start_member(3, program=BULWARK if IS_CONTROL else PREVIOUS_DIRECTORY + "/bulwark")
require_condition(wait_until(lambda: all(list_segment_files(name, "index") and fetch_path(name, "readyz") == (200, "ready") for name in members), 300),
                  "not every member is ready with an evicted segment after 300 s")
descriptor_path = generate_member("replacement", 3, 4, "south")
result = run_bulwark("governance", "put-members", descriptor_path, key="admin-0")
if not IS_CONTROL and result.returncode == 1 and "upgrade it" in result.stderr:
    stop_member(3)
    start_member(3)
    require_condition(wait_until_ready(), "the members are not ready 40 s after the upgrade of member 3")
    result = run_bulwark("governance", "put-members", descriptor_path, key="admin-0")
check_condition(result.returncode == 5, f"the replacement of member 3 is proposed; exit {result.returncode}: {result.stderr}")
exit_with_result()

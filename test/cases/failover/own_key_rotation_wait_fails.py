#!/usr/bin/env python3
"""Expected: `governance rotate-key --wait` exits 0 once the rotation of the proposer's own key is accepted.
Actual: it exits 4. CONTROL=1 rotates another principal's key."""
from failover_helpers import *

start_council()
run_bulwark("keygen", "new-key", "--no-passphrase", expected_code=0)
request_id = run_bulwark("new-id", expected_code=0).stdout.strip()
proposer = start_bulwark("wait.log", "governance", "rotate-key", "eng-0001" if IS_CONTROL else "admin-0", "--new", "new-key.pub",
                         "--id", request_id, "--wait", key="admin-0")
require_condition(wait_until(lambda: "Waiting for reviewers" in read_text("wait.log")), read_text("wait.log"))
time.sleep(1)  # for the long polls to reach the members
review_request("admin-0", request_id, "admin-1")
run_bulwark("get", "--principal", "admin-0", "--id", request_id, key="auditor-0", expected_code=0)
exit_code = proposer.wait(60)
check_result(exit_code == 0, f"rotate-key --wait exited {exit_code} for an accepted rotation: {read_text('wait.log')!r}")
exit_with_result()

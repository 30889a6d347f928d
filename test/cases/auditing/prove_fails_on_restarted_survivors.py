#!/usr/bin/env python3
"""`audit prove` must prove an entry of a halted council after its survivors have restarted. The control leaves them running."""
from auditing_helpers import *

start_test_council()
index = request_approval("--out", "approval.cert", expected_code=0)["index"]
time.sleep(3)
stop_member(2, 3)
if not IS_CONTROL:
    stop_member(0, 1)
    start_member(0, 1)
time.sleep(10)
require_condition(print_result(run_audit("check", "approval.cert")).returncode == 0, "the survivors serve no proof")
result = print_result(run_audit("prove", "--index", index, "--out", "proof"))
exit_with_bug_if(result.returncode != 0, f"`audit check` proves the entry, and `audit prove` exits {result.returncode}")

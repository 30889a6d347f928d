#!/usr/bin/env python3
"""An interrupted repair of a mirror's last sealed segment must keep its intact later entries readable. The control damages the segment before it."""
from auditing_helpers import *

start_history_council(2110000, 10)
run_audit("mirror", "--out", "mirror", expected_code=0)
flip_bit(sorted(glob.glob("mirror/segments/*"))[0 if IS_CONTROL else 1], 1000)
search_arguments = ["search", "--source", "mirror", "--from", 2100000, "--limit", 1]
run_audit(*search_arguments, expected_code=0)
repair = start_bulwark("repair.log", "audit", "mirror", "--out", "mirror", key="auditor-0")
require_condition(wait_until(lambda: "is being repaired" in read_text("repair.log"), 60), "the repair has not started")
time.sleep(0.7)
repair.kill()
repair.wait()
result = print_result(run_audit(*search_arguments))
exit_with_bug_if(result.returncode != 0, "a search that succeeded before the repair fails after its interruption")

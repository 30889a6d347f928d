#!/usr/bin/env python3
"""Expected: a retry of an accepted `governance import` with the same file and --id exits 0.
Actual: it exits 1 with a conflict once a row that the import left out has changed. CONTROL=1 changes the row that it included."""
from failover_helpers import *

start_council()
header = "resource,owner\n"
apply_governance("import", write_text("first.csv", header + "pump/a,east\n"))
request_id = run_bulwark("new-id", expected_code=0).stdout.strip()
arguments = ("import", write_text("second.csv", header + "pump/a,east\npump/b,east\n"), "--id", request_id)
require_condition(apply_governance(*arguments)["outcome"] == "accepted", "the import was not accepted")
apply_governance("import", write_text("third.csv", header + ("pump/b" if IS_CONTROL else "pump/a") + ",west\n"))
retry = run_bulwark("governance", *arguments, key="admin-0")
check_result(retry.returncode == 0, f"the retry of an accepted import exited {retry.returncode}: {retry.stderr!r}")
exit_with_result()

#!/usr/bin/env python3
"""A transient read error in mirror.json must not make a mirror drop the entries that its source lacks. It needs strace.
The control has no read error."""
from storage_helpers import *

start_test_council()
run_audit("mirror", "--out", "older", expected_code=0)
for _ in range(5):
    require_condition(request_pump_start().returncode == 0, "a request is not approved")
run_audit("mirror", "--out", "mirror", expected_code=0)
stop_member(*range(4))
search_arguments = ["search", "--source", "mirror", "--json", "--limit", 0]
expected_lines = run_audit(*search_arguments, expected_code=0).stdout.splitlines()

fault = [] if IS_CONTROL else ["strace", "-f", "-o", "trace", "-P", WORK_DIRECTORY + "/mirror/mirror.json", "-e", "trace=read", "-e", "inject=read:error=EIO"]
exit_code = start_bulwark("mirror.log", "audit", "mirror", "--source", "older", "--out", "mirror", key="auditor-0", prefix=fault).wait(120)
print(f"exit {exit_code}: {read_text('mirror.log')}")
search = run_audit(*search_arguments)
exit_with_bug_if(search.stdout.splitlines() != expected_lines,
                 f"the mirror had {len(expected_lines)} entries, and has {len(search.stdout.splitlines())}; search exits {search.returncode}: {search.stderr}")

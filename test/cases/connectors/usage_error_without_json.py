#!/usr/bin/env python3
"""Expected: with --json, a failed command prints {"error": ...}.
Actual: it prints nothing if an invalid flag precedes --json. CONTROL=1 puts --json first."""
from connectors_helpers import *

result = run_bulwark("get", *(["--json", "--id", "1234"] if IS_CONTROL else ["--id", "1234", "--json"]), expected_code=2)
check_result('{"error":' in result.stdout, f"the standard output of a usage error with --json is {result.stdout[:60]!r}")
exit_with_result()

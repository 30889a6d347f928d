#!/usr/bin/env python3
"""Expected: a table whose header cells end in a colon is imported, whatever its values are.
Actual: a later row with the value "Principal" or "resource" is taken for the header, and the import fails. CONTROL=1 uses another value."""
from governance_helpers import *

start_council()
write_text("resources.csv", f"Resource:,Owner:\npump/a,{'Manager' if IS_CONTROL else 'Principal'}\npump/b,Engineer\n")
result = run_bulwark("governance", "import", "resources.csv", "--dry-run", key="admin-0")
check_result(result.returncode == 5 and "Changes (2)" in result.stdout, f"the import exits {result.returncode}, expected 5: {result.stderr.strip()}")
exit_with_result()

#!/usr/bin/env python3
"""Expected: `governance import --dry-run` does not exit 0, "accepted", for a change that the council denies.
Actual: it exits 0 if the change set is over 30 KiB. CONTROL=1 imports 10 resources in place of 2,000."""
from connectors_helpers import *

start_council()
public_key = run_json("principals", "eng-0001", key="admin-0", expected_code=0)["principals"][0]["keys"][0]["public_key"]
paths = [write_text("people.csv", f"principal,roles,public_key\nada,engineer,{public_key}\n"), write_resource_csv(10 if IS_CONTROL else 2000)]
dry_run = run_bulwark("governance", "import", *paths, "--dry-run", key="admin-0")
require_condition(dry_run.stdout, f"the dry run printed no result: {dry_run.stderr}")
decision = run_json("governance", "import", *paths, key="admin-0", expected_code=3)
check_result(dry_run.returncode not in (0, 5), f"the dry run exits {dry_run.returncode} for an import that is denied with {decision['reason']}: {dry_run.stdout.splitlines()[0]}")
exit_with_result()

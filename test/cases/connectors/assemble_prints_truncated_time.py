#!/usr/bin/env python3
"""Expected: a site that repeats `council assemble` with the printed --time gets the same council ID.
Actual: the printed time lacks its fraction, and the ID differs. CONTROL=1 gives whole seconds."""
from connectors_helpers import *

import glob, re


def assemble_council(directory, genesis_time):
    return run_bulwark("council", "assemble", "--name", "council.example", "--policy", "policy.cedar", "--import", "people.csv", "--time", genesis_time,
                       "--out", directory, *sorted(glob.glob(COUNCIL_DIRECTORY + "/members/*/member.json")))


run_bulwark("init", "--dir", COUNCIL_DIRECTORY, "--members", 4, "--base-port", BASE_PORT, expected_code=0)
for name in ("ada", "bob"):
    run_bulwark("keygen", name, "--no-passphrase", expected_code=0)
write_text("people.csv", "principal,roles,public_key\n" + "".join(f"{name},admin,{read_text(name + '.pub')}" for name in ("ada", "bob")))
write_text("policy.cedar", "permit (principal, action, resource);\n")
first = assemble_council("first", "2025-01-01T00:00:00Z" if IS_CONTROL else "2025-01-01T00:00:00.250Z")
if first.returncode == 2 and not IS_CONTROL and "--time" in first.stderr:
    sys.exit(0)
require_condition(first.returncode == 0, first.stderr)
printed_time = re.search(r"--time (\S+)", first.stdout)[1]
assemble_council("second", printed_time)
council_ids = [json.loads(read_text(directory + "/council.json"))["council_id"][:16] for directory in ("first", "second")]
check_result(council_ids[0] == council_ids[1], f"the first command and its repetition with the printed --time {printed_time} give the council IDs {council_ids}")
exit_with_result()

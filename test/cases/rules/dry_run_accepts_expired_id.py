#!/usr/bin/env python3
"""A dry run has an --id that is 400 s old and is not in the log, as before the retry of a command that timed out.
Expected: it fails as the real command does. Actual: it predicts an approval or a pending proposal. CONTROL=1 uses a new ID."""
import os, secrets, sys, uuid

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *


def make_request_id(age_seconds):
    return uuid.UUID(int=int((time.time() - age_seconds) * 1000) << 80 | 7 << 76 | 2 << 62 | secrets.randbits(62))


start_council()
for key, command in (("admin-0", ("governance", "put-resource", "pump/west/0009")),
                     ("eng-0000", ("request", "--action", "pump.start", "--resource", "pump/east/0001"))):
    request_id = make_request_id(0 if IS_CONTROL else 400)
    predicted_code, actual_code = (run_bulwark(*command, "--id", request_id, *options, key=key).returncode for options in (["--dry-run"], []))
    check_result(predicted_code == actual_code, f"{command[0]} exits {predicted_code} with --dry-run, and {actual_code} without")
exit_with_result()

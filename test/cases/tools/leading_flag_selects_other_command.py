#!/usr/bin/env python3
"""A boolean flag before a command's name must not select another command. In the control the flag comes last."""
import os
import sys

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "connectors"))
from connectors_helpers import *

for arguments in (["audit", "verify", "absent"], ["evidence", "verify", "absent"], ["member", "init", "--dir", "absent"], ["principals", "dev"]):
    expected = run_bulwark(*arguments, "--json")
    actual = run_bulwark(*arguments, "--json") if IS_CONTROL else run_bulwark("--json", *arguments)
    check_result(actual.stderr == expected.stderr, f"{arguments}: got {actual.stderr!r}, expected {expected.stderr!r}")
exit_with_result()

#!/usr/bin/env python3
"""One bit of a stopped member's `log/active` is flipped. `member inspect` must keep the intact `log/tail` after the damage, and report the damage.
CONTROL=1 flips no bit."""
from durability_harness import *

from pathlib import Path

create_history(20000)
log_directory = Path(directories[0], "data/log")
active_size, tail = (log_directory / "active").stat().st_size, (log_directory / "tail").read_bytes()
if not IS_CONTROL:
    flip_bit(log_directory / "active", active_size // 4)

result = print_result(run_bulwark("member", "inspect", "--dir", directories[0]))
check_result(any(tail in path.read_bytes() for path in Path(directories[0]).rglob("*") if path.is_file()),
             f"`member inspect` overwrote the intact log/tail of {len(tail)} bytes without a copy, "
             f"and log/active has {(log_directory / 'active').stat().st_size} of {active_size} bytes")
check_result(IS_CONTROL or "damage" in result.stdout + result.stderr, f"`member inspect` exits {result.returncode} and does not report the damage")
exit_with_result()

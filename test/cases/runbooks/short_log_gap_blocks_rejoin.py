#!/usr/bin/env python3
"""A member with an empty disk must rejoin from a snapshot while no peer can read an old segment of a log of 2.1 million entries.
The control has no outage of the archive."""
from archive_helpers import *

create_history(2110000, 10)
start_archive(range(4))
start_member(*range(4))
require_condition(wait_until_ready() and wait_until(lambda: all(list_segment_files(name, "index") for name in range(4)), 200), "no segment was evicted")
if not IS_CONTROL:
    fail_archive_reads(503, "ServiceUnavailable")
stop_member(3, signal_number=signal.SIGKILL)
shutil.rmtree(directories[3] + "/data")
start_member(3)
is_ready = wait_until_ready([3], 120)
print(*[line[:600] for line in read_text("member-3.log").splitlines()][-3:], sep="\n")
print_status()
exit_with_bug_if(not is_ready, f"three peers have a snapshot and the recent log, and after 120 s member 3 reports {fetch_path(3, 'readyz')[1]!r}")

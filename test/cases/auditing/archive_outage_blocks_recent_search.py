#!/usr/bin/env python3
"""`audit search`, `report` and `prove` must read the last minute of the log during an outage of the archive. The control has no outage."""
from auditing_helpers import *
from archive_helpers import fail_archive_reads, start_archive

create_history(3100000, 10)
start_archive(range(4))
start_member(*range(4))
require_condition(wait_until_ready() and wait_until(lambda: all(len(list_segment_files(name, "index")) >= 2 for name in range(4)), 300), "two segments were not evicted")
if not IS_CONTROL:
    fail_archive_reads(503, "ServiceUnavailable")
index = request_approval()["index"]
for arguments in (["search", "--since", "1m"], ["report", "--since", "1m"], ["search", "--from", index], ["prove", "--index", index, "--out", "proof"]):
    result = run_audit(*arguments)
    check_condition(result.returncode == 0, f"audit {arguments}: {format_result(result)}")
exit_with_result()

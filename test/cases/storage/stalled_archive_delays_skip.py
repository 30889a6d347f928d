#!/usr/bin/env python3
"""A member whose next blocks are evicted everywhere must vote within 30 s while the archive stalls. In the control the archive answers 503."""
from storage_helpers import *

create_lagging_history(2110000, 10, 1500000)
start_archive(range(4))
start_member(0, 1, 2)
require_condition(wait_until(lambda: all(list_segment_files(name, "index") for name in range(3)), 200), "no segment was evicted")
if IS_CONTROL:
    fail_archive_reads(503, "ServiceUnavailable")
else:
    S3Handler.do_GET = lambda handler: time.sleep(60)
started_at = time.time()
start_member(3)
require_condition(wait_until_ready(timeout=240), "member 3 does not vote")
duration = time.time() - started_at
exit_with_bug_if(duration > 30, f"member 3 votes after {duration:.0f} s")

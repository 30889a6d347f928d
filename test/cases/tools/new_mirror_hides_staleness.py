#!/usr/bin/env python3
"""`audit search --source mirror` must warn if the mirror ends over 30 s ago. In a log that is ahead of the clocks, a mirror that has just
copied a stale source passes as current, because mirror.json is new. The control leaves the log's time right. It needs Linux on amd64."""
import os
import sys

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "auditing"))
from auditing_helpers import *

STALENESS_WARNING = "the source is stale"

create_council()
start_member(*range(4), clock_offset=0 if IS_CONTROL else 120)
require_condition(wait_until_ready(), "the members are not ready")
request_approval(expected_code=0)
stop_member(*range(4))
start_member(*range(4))
require_condition(wait_until_ready(), "the members are not ready with correct clocks")
stop_member(3)
approval = request_approval(expected_code=0)
time.sleep(40)
update = print_result(run_audit("mirror", "--source", directories[3] + "/data/log", "--out", "mirror", expected_code=0))
require_condition(STALENESS_WARNING in update.stderr, "audit mirror does not report its source as stale")
result = print_result(run_audit("search", "--source", "mirror", "--action", "pump.start", "--json", expected_code=0))
exit_with_bug_if(approval["id"] not in result.stdout and "warning:" not in result.stderr, "search omits an approval of 40 s ago, with no warning")

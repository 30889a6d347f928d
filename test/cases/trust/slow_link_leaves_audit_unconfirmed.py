#!/usr/bin/env python3
"""Members' answers take 600 ms, and an auditor's council.json is from before a rotation. The audit must confirm the membership. CONTROL=1 delays nothing."""
from trust_helpers import *


def delay_response(link, is_request, data):
    if link[0] is None and not is_request and data and not IS_CONTROL:
        time.sleep(0.6)


router = start_routed_council()
rotate_member_keys(list_nodes(REAL))
router.before_forward = delay_response
for stopped_ids in ((), (3,)):
    stop_nodes(list_nodes(REAL, stopped_ids))
    for index in range(2):
        result = run_bulwark("audit", "search", key="auditor-0", BULWARK_COUNCIL=copy_old_council_file(f"old-{len(stopped_ids)}-{index}.json"))
        check_result(result.returncode == 0 and "too few members confirm" not in result.stderr,
                     f"with {4 - len(stopped_ids)} members, audit search exits {result.returncode}: {result.stderr[:100]!r}")
exit_with_result()

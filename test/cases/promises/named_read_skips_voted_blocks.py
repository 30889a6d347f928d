#!/usr/bin/env python3
"""An administrator holds the certificate of a suspension, so `principals NAME` must show it, as `principals` does. Members 2 and 3 have voted for its block,
and get its commit QC 0.6 s late. They answer "active". CONTROL=1 reads the whole list under the same delay."""
from promises_helpers import *

create_proxied_council()
start_members()
# A quorum needs member 2 or 3. They vote after one delay and commit after two, while members 0 and 1 commit after one.
inbound_delays.update({2: 0.6, 3: 0.6})
time.sleep(3)
for name in ("eng-0000", "eng-0001", "eng-0002"):
    unreachable_ids.clear()
    unreachable_ids.update({2, 3})
    run_bulwark("governance", "suspend", name, "--timeout", "30s", key="admin-0", expected_code=0)
    unreachable_ids.symmetric_difference_update(range(4))  # the reader asks members 2 and 3, as it does if they are the nearest
    result = run_bulwark("principals", *([] if IS_CONTROL else [name]), "--timeout", "30s", key="admin-0", expected_code=0)
    row = next(line for line in result.stdout.splitlines() if line.startswith(name))
    check_promise("suspended" in row, f"after the certified suspension, `principals` prints {' '.join(row.split()[:2])!r}, expected the status suspended")
exit_with_result()

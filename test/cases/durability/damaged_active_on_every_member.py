#!/usr/bin/env python3
"""Each stopped member has one flipped bit in a different frame of `log/active`. Every frame is intact on three members, so the council must
decide again with its whole log. CONTROL=1 flips no bit."""
from durability_harness import *

create_history(20000)
start_member(0, 1, 2, 3)
require_condition(wait_until_ready(), "the members are not ready after 40 s")
index = request_approval()["index"]
stop_member(0, 1, 2, 3)
for name in range(0 if IS_CONTROL else 4):
    with open(directories[name] + "/data/log/active", "r+b") as file:
        data = bytearray(file.read())
        data[len(data) * (name + 1) // 5] ^= 1
        file.seek(0)
        file.write(data)
start_member(0, 1, 2, 3)
check_result(wait_until_ready(), "the members are not ready after 40 s")
result = request_pump_start("10s")
check_result(result.returncode in (0, 3), f"a request exits {result.returncode}")
entry_count = len(run_bulwark("audit", "export", key="auditor-0").stdout.splitlines())
check_result(entry_count > index, f"the export has {entry_count} of {index + 1} certified entries")
exit_with_result()

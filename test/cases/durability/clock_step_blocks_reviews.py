#!/usr/bin/env python3
"""The wall clock of every running member steps 10 s ahead. The members do not follow the step and keep deciding, so `get`, `pending` and `review` must
keep working. CONTROL=1 steps by 0 s. It needs Linux on amd64."""
from durability_harness import *

start_test_council(clock_offset=0)
pending = run_json("request", "--action", "firmware.push", "--resource", "rtu/north/0001", expected_code=5)
for process in members.values():
    set_clock_offset(process, 0 if IS_CONTROL else 10)
time.sleep(2)
request_approval(expected_code=0)
target = ["--principal", "eng-0000", "--id", pending["id"]]
for arguments, expected_code in [(["get", *target], 5), (["pending"], 0), (["review", *target, "--approve", "--yes"], 0)]:
    result = print_result(run_bulwark(*arguments, "--timeout", "5s", key="eng-0001"))
    check_result(result.returncode == expected_code, f"`{arguments[0]}` exits {result.returncode} while the council decides, expected {expected_code}")
request_approval(expected_code=0)
print("/readyz:", [fetch_path(name, "readyz")[0] for name in members])
exit_with_result()

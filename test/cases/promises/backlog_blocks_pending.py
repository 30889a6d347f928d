#!/usr/bin/env python3
"""Principals within their pending budgets must not keep `pending` from listing an honest request. In the control their requests are small."""
import os
import sys
from concurrent.futures import ThreadPoolExecutor

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "runbooks"))
from runbooks_harness import *

NAMES = [f"engineer-{index}" for index in range(int(os.environ.get("PRINCIPAL_COUNT", 16)))]
NOTES = "notes=" + "x" * (10 if IS_CONTROL else 31000)


def fill_budgets(name):
    """Returns the number of pending requests. The three budgets are those of ordinary, urgent and fleet requests."""
    pending_count = 0
    for options, max_count in ((("--resource", "rtu/east/0001"), 8), (("--resource", "rtu/east/0001", "--urgent"), 32), (("--resources-file", "fleet.txt"), 64)):
        for _ in range(max_count):
            pending_count += run_bulwark("request", "--action", "firmware.push", "--context", NOTES, *options, key="./" + name).returncode == 5
    return pending_count


start_test_council()
write_text("fleet.txt", "rtu/east/0001\nrtu/east/0002\n")
rows = ["principal,roles,public_key"]
for name in NAMES:
    run_bulwark("keygen", name, "--no-passphrase", expected_code=0)
    rows.append(f"{name},engineer,{' '.join(read_text(name + '.pub').split()[:2])}")
apply_governance("import", write_text("principals.csv", "\n".join(rows) + "\n"))
with ThreadPoolExecutor(len(NAMES)) as executor:
    print(f"{sum(executor.map(fill_budgets, NAMES))} requests are pending", flush=True)
request_id = run_json("request", "--action", "firmware.push", "--resource", "rtu/east/0003", "--urgent", expected_code=5)["id"]
for timeout in ("10s", "100s"):
    started_at, result = time.time(), run_bulwark("pending", "--timeout", timeout, key="eng-0001")
    check_condition(request_id in result.stdout, f"pending --timeout {timeout} exits {result.returncode} after {time.time() - started_at:.1f} s, expected the honest request: {result.stderr[:200]!r}")
exit_with_result()

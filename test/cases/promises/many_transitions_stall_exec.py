#!/usr/bin/env python3
"""A device's council.json is 31 membership changes old, and its round trip is 160 ms. `exec` must run the command, at least at the second attempt.
Each attempt times out and stores no change. With CONTROL=1 the file is one change old. TIMEOUT overrides the timeout of 5 s."""
from promises_helpers import *

CHANGE_COUNT = 1 if IS_CONTROL else 31

create_proxied_council()
start_members()
shutil.copy(COUNCIL_DIRECTORY + "/council.json", "device.json")
for index in range(CHANGE_COUNT):
    run_bulwark("member", "rotate", "--dir", get_member_directory(index % 4), expected_code=0)
    require_condition(apply_governance("put-members", get_member_directory(index % 4) + "/member.json")["outcome"] == "accepted", "put-members was denied")
    run_bulwark("council", "update", expected_code=0)
for attempt in range(2):
    request_approval("--out", f"{attempt}.cert", expected_code=0)
inbound_delays[None] = 0.08
for attempt in range(2):
    started_at = time.monotonic()
    result = run_bulwark("exec", "--council", "device.json", "--timeout", os.environ.get("TIMEOUT", "5s"), "--action", "pump.start", "--resource", "pump/east/0001", f"{attempt}.cert", "--", "true", key="device-0")
    print(f"`exec` exits {result.returncode} after {time.monotonic() - started_at:.1f} s: {result.stderr.strip()}")
check_promise(result.returncode == 0, f"the second `exec` exits {result.returncode}, expected 0; a redemption of its approval then exits {run_bulwark('redeem', '1.cert', key='device-0').returncode}")
exit_with_result()

#!/usr/bin/env python3
"""Expected: a device that cannot confirm its council.json leaves the approval unused, as it does for a stale pin.
Actual: `exec` redeems it at the healthy council, and runs nothing. CONTROL=1 gives the device the current council.json."""
from connectors_helpers import *

start_council()
shutil.copy(COUNCIL_DIRECTORY + "/council.json", "device.json")
council_id = run_json("council", "show")["council_id"]
for old_id, new_id in zip(range(3), range(4, 7)):
    directory, addresses = f"{COUNCIL_DIRECTORY}/members/{new_id:02}", [f"127.0.0.1:{BASE_PORT + 3 * new_id + offset}" for offset in range(3)]
    run_bulwark("member", "keygen", "--dir", directory, "--id", new_id, "--site", "north", "--peer-address", addresses[0], "--api-address", addresses[1], expected_code=0)
    run_bulwark("member", "init", "--dir", directory, "--genesis", COUNCIL_DIRECTORY, "--council-id", council_id, expected_code=0)
    configuration = json.loads(read_text(directory + "/config.json"))
    write_text(directory + "/config.json", json.dumps({**configuration, **dict(zip(("peer_listen", "api_listen", "metrics_listen"), addresses))}))
    start_bulwark(f"member-{new_id}.log", "member", "run", "--dir", directory)
    for change in (("put-members", directory + "/member.json"), ("remove-members", old_id)):
        require_condition(wait_until(lambda: run_bulwark("governance", *change, "--dry-run", key="admin-0").returncode == 5, 60), f"{change} is refused")
        require_condition(apply_governance(*change).get("outcome") == "accepted", f"{change} was not accepted")
        require_condition(wait_until(lambda: fetch_operations_path(new_id, "readyz"), 60), f"member {new_id} is not ready after 60 s")
    run_bulwark("council", "update", expected_code=0)
    stop_process(members[old_id])

request_id = request_approval("--out", "approval.cert", expected_code=0)["id"]
options = [] if IS_CONTROL else ["--council", "device.json"]
result = run_bulwark("exec", *PUMP, *options, "approval.cert", "--", "touch", "acted", key="device-0")
has_run, use = os.path.exists("acted"), get_use(request_id)
check_result(has_run or use == "unused", f"exec exits {result.returncode}, has_run {has_run}, approval {use}: {result.stderr.strip()[:300]}")
exit_with_result()

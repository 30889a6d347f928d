#!/usr/bin/env python3
"""An auditor of the genesis is revoked. Member 3 then holds later entries without its state, and must not serve them to that auditor.

With ENTRY_COUNT=3300000 the trigger is the runbook "Lost disk" alone. The shorter default restarts member 3 with the files of an interrupted snapshot
start: no snapshot and no older segment, while its peers are down. CONTROL=1 restarts it with all its files."""
from durability_harness import *

import http.client, ssl

ENTRY_COUNT = int(os.environ.get("ENTRY_COUNT", 1050000))
MARKER = "logged-after-the-revocation"


def fetch_bundle():
    """Returns the status and body of member 3's answer to the revoked auditor, for the entry bundle that ends at marker_index."""
    number, width = marker_index // 256, marker_index % 256 + 1
    path = f"/log/tile/entries/x{number // 1000:03}/{number % 1000:03}" + (f".p/{width}" if width < 256 else "")
    try:
        connection = http.client.HTTPSConnection("127.0.0.1", metrics_ports[3] - 1, context=ssl._create_unverified_context(), timeout=5)
        connection.request("GET", path, headers={"Authorization": token})
        response = connection.getresponse()
        return response.status, response.read()
    except OSError:
        return 0, b""


create_history(ENTRY_COUNT)
start_member(0, 1, 2, 3)
require_condition(wait_until_ready(timeout=120), "the members are not ready after 120 s")
apply_governance("set-snapshot-period", "1s")
revocation = apply_governance("revoke", "auditor-0")
require_condition(revocation["outcome"] == "accepted", "the revocation was not accepted")
time.sleep(1)
marker_index = request_approval("--context", "note=" + MARKER)["index"]
token = run_bulwark("sign", "token", "--member", 3, key="auditor-0", expected_code=0).stdout.strip()
time.sleep(2)
require_condition(wait_until(lambda: fetch_bundle()[0] == 403), "member 3 does not refuse the revoked auditor before its restart")

data_directory = directories[3] + "/data"
if ENTRY_COUNT > 3 << 20 and not IS_CONTROL:
    time.sleep(6)
    stop_member(3)
    shutil.rmtree(data_directory)
else:
    stop_member(0, 1, 2, 3)
    for path in [] if IS_CONTROL else glob.glob(data_directory + "/log/segments/*.segment") + [data_directory + "/snapshot"]:
        os.remove(path)
start_member(3)
require_condition(wait_until(lambda: fetch_bundle()[0], 60), "member 3 does not answer after 60 s")
deadline = time.time() + 5
while time.time() < deadline and not failures:
    check_result(MARKER.encode() not in fetch_bundle()[1], f"member 3 served entry {marker_index} to auditor-0, which entry {revocation['index']} revoked")
    time.sleep(0.03)
exit_with_result()

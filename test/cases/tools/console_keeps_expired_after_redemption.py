#!/usr/bin/env python3
"""The console must show an approval as redeemed once `exec` has run its command. If the leader's clock is 1.5 s slow, the other members
report the approval as expired while it is still redeemable, and the console keeps that status until its restart.
The control reads nothing before the redemption. It needs Linux on amd64."""
import os
import sys

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "runbooks"))
from runbooks_harness import *

from datetime import datetime

POLICY = """@validity("5s") permit (principal in Role::"engineer", action == Action::"pump.start", resource);
permit (principal in Role::"device", action == Action::"approval.redeem", resource);"""


def search_console(query):
    """Returns the use of each row, by its index."""
    response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{url}api/search?query={query}", timeout=30)
    return {int(entry["index"][1:]): entry["use"] for entry in json.load(response)["entries"]}


create_council(options=("--policy", write_text("genesis.cedar", POLICY)))
start_member(0, clock_offset=-1.5)
start_member(1, 2, 3)
require_condition(wait_until_ready(), "the members are not ready")
start_bulwark("console.log", "console", "--listen", "127.0.0.1:0", key="auditor-0")
require_condition(wait_until(lambda: "http://" in read_text("console.log")), "the console printed no URL")
url = re.search(r"http://\S+/", read_text("console.log"))[0]
approval = request_approval("--out", "approval.cert", expected_code=0)
require_condition(run_json("status")["members"][0]["leader"] in (True, 0), "member 0 is not the leader")
time.sleep(datetime.fromisoformat(approval["expires_at"]).timestamp() + 0.1 - time.time())
if not IS_CONTROL:
    print("before the redemption: console", search_console(""), "get", run_json("get", "--id", approval["id"])["use"])
result = run_bulwark("exec", "--action", "pump.start", "--resource", "pump/east/0001", "approval.cert", "--", "echo", "started", key="device-0")
if not IS_CONTROL and "approval_expired" in result.stderr:  # the read waited until the log had reached the expiry
    check_condition(search_console("")[approval["index"]] == "expired", "the row of an approval that cannot be redeemed has the use 'expired'")
    exit_with_result()
require_condition(result.stdout == "started\n", f"exec did not run its command: {result.stderr}")
time.sleep(15)
require_condition(run_json("get", "--id", approval["id"])["use"] == "redeemed", "get does not report the redemption")
use = search_console("")[approval["index"]]
check_condition(use == "redeemed", f"15 s after the redemption the row has the use {use!r}, expected 'redeemed'")
check_condition(approval["index"] in search_console("redeemed"), "a search for 'redeemed' lists the approval")
exit_with_result()

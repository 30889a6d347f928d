#!/usr/bin/env python3
"""Expected: a refused redemption matches through the request that it cites, and `target_action` and `target_resource` describe that request.
Actual: a refused fleet use has no subject, or the one that its signer chose. CONTROL=1 names the approved action and resource."""
from signed_requests import *

import csv, io

start_council()
fleet_names = b"".join(bytes(2) + encode_text(f"pump/north/{number:04}") for number in (1, 2))
fleet_id, target, response = submit_request("eng-0000", "action", struct.pack(">I", 5) + encode_text("pump.start") + struct.pack(">H", len(fleet_names)) + fleet_names + bytes(2), version=2)
require_condition(response["summary"]["outcome"] == "approved", "the fleet is not approved")


def redeem_resource(action, resource):
    names = ("pump.start", "pump/north/0001") if IS_CONTROL else (action, resource)
    return submit_request("device-0", "redeem", target + b"".join(map(encode_text, names)), version=2)[2]["summary"]


summaries = [redeem_resource("pump.start", "valve/south/0009"), redeem_resource("floodgate.open", "floodgate/north/0001")]
require_condition(wait_until(lambda: get_request(fleet_id)["expires_at"] < time.strftime("%FT%T", time.gmtime(time.time() - 1))), "the fleet has not expired")
summaries.append(redeem_resource("floodgate.open", "floodgate/north/0001"))
matched_indexes = [str(entry["index"]) for entry in search_log("--action", "pump.start", "--resource", "pump/north")]
rows = {row["index"]: row for row in csv.DictReader(io.StringIO(run_bulwark("audit", "export", "--format", "csv", key="auditor-0", expected_code=0).stdout))}
for summary in summaries:
    row, is_matched = rows[summary["index"]], summary["index"] in matched_indexes
    check_result(is_matched and row["target_action"] == "pump.start" and row["target_resource"].startswith("pump/north/"),
                 f"{summary['reason']}: matched is {is_matched}, target_action is {row['target_action']!r}, target_resource is {row['target_resource']!r}")
exit_with_result()

#!/usr/bin/env python3
"""Expected: an approver whom a forbid excludes at the decision is not in `reviewers`, cannot read the approval, and cannot block its redemption.
Actual: a single surplus approver is named without a check of the forbid. CONTROL=1 gives the approver one site instead of SITE_COUNT."""
import os, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *

SITE_COUNT = 1 if IS_CONTROL else int(os.environ.get("SITE_COUNT", 100))
POLICY = '''@id("rotate") @reviewers("1 engineer, 1 manager") permit (principal, action == Action::"key.rotate", resource);
@id("own-sites") forbid (principal, action == Action::"approval.review", resource) when { principal has sites && !principal.sites.containsAll(resource.sites) };
@id("redeem") permit (principal in Role::"device", action == Action::"approval.redeem", resource);'''


def assign_sites(first_site):
    sites = ";".join([first_site] + [f"site-{index}" for index in range(1, SITE_COUNT)])
    public_key = read_text(f"{COUNCIL_DIRECTORY}/keys/eng-0001.pub").strip()
    require_governance("import", write_text("principals.csv", f"principal,roles,public_key,sites:list\neng-0001,engineer,{public_key},{sites}\n"))


start_council(POLICY)
require_governance("import", write_text("resources.csv", "resource,sites:list\nhsm/east,east\n"))
assign_sites("east")
request_id = run_json("request", "--action", "key.rotate", "--resource", "hsm/east/0001", expected_code=5)["id"]
for reviewer in "eng-0001", "eng-0002":
    require_condition(review_request("eng-0000", request_id, reviewer)["outcome"] == "accepted", f"the review of {reviewer} is not accepted")
assign_sites("west")
print(run_bulwark("get", "--id", request_id, expected_code=5).stdout)
review_request("eng-0000", request_id, "manager-0")
reviewers = run_json("get", "--id", request_id, "--out", "approval.cert", expected_code=0)["reviewers"]
check_result(reviewers == ["eng-0002", "manager-0"], f"reviewers is {reviewers}, expected eng-0002 and manager-0")
exit_code = run_bulwark("get", "--principal", "eng-0000", "--id", request_id, "--out", "copy.cert", key="eng-0001").returncode
check_result(not os.path.exists("copy.cert"), f"`get --out` by the forbidden eng-0001 exits {exit_code}, expected 1 and no certificate")
run_bulwark("governance", "suspend", "eng-0001", key="admin-0", expected_code=0)
redemption = run_json("redeem", "approval.cert", key="device-0")
check_result(redemption["outcome"] == "accepted", f"the redemption after the suspension of eng-0001 is {redemption['outcome']}, expected accepted")
exit_with_result()

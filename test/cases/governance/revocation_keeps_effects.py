"""Checks what docs/policy.md specifies: a revocation ends no lease, freeze or quota use, and a freeze ends no approval unless a forbid on redemptions says so."""
from governance_helpers import *

POLICY = '''@id("push") @quota("1 per 1h by resource") permit (principal, action == Action::"push", resource);
@id("frozen") forbid (principal, action == Action::"push", resource) when { resource.frozen };
@id("frozen-use") forbid (principal, action == Action::"approval.redeem", resource in Resource::"strict") when { resource.frozen };
@id("lease") @lease("acquire") permit (principal, action == Action::"lease.acquire", resource);
@id("freeze") @freeze("start") permit (principal, action == Action::"freeze.start", resource);
@id("redeem") permit (principal in Role::"device", action == Action::"approval.redeem", resource);'''


def request_action(action, parent, size, **options):
    """Returns the reason, and saves the certificate in the file named action."""
    names = [f"{parent}/{size}/{number}" for number in range(size)]
    selection = ["--resource", names[0]] if size == 1 else ["--resources-file", write_text("names.txt", "\n".join(names))]
    return run_json("request", "--action", action, *selection, "--out", action, **options)["reason"]


start_council(POLICY)
for size in 1, 2:
    for action, expected in ("push", "quota_exhausted"), ("lease.acquire", "lease_held"), ("freeze.start", "forbidden"):
        request_action(action, action, size, expected_code=0)
        run_bulwark("revoke", action, expected_code=0)
        check_result(request_action("push", action, size, key="eng-0001") == expected, f"{expected} after a revoked {action} of {size} resources")
    for parent, expected in ("default", "permitted"), ("strict", "forbidden"):
        request_action("push", parent, size, expected_code=0)
        request_action("freeze.start", parent, size, expected_code=0)
        check_result(run_json("redeem", "push", "--resource", f"{parent}/{size}/0", key="device-0")["reason"] == expected, f"a redemption under the freeze of {parent}/{size} is {expected}")
exit_with_result()

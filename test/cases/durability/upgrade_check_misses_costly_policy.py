#!/usr/bin/env python3
"""A policy has one conditional permit of `pump.start` for each of 2,000 engineers. `policy check`, which is step 3 of the runbook "Upgrade", must not
pass it in silence if the council refuses every such request. CONTROL=1 uses 200 permits.
With PREVIOUS_PROGRAM set to the first release's `bulwark`, that program first approves the request, and is then upgraded."""
from durability_harness import *

policy_path = write_text("policy.cedar", "".join(
    f'permit (principal, action == Action::"pump.start", resource) when {{ principal.name == "eng-{index:04}" && resource.path like "pump/*/{index}*" }};\n'
    for index in range(200 if IS_CONTROL else 2000)))
previous_program = os.environ.get("PREVIOUS_PROGRAM")
if not previous_program and not IS_CONTROL:
    refusal = run_bulwark("init", "--dir", "refused", "--members", 4, "--policy", policy_path)
    if refusal.returncode != 0:
        check = run_bulwark("policy", "check", policy_path)
        check_result("costs at least" in refusal.stderr and check.returncode == 1 and "costs at least" in check.stdout + check.stderr,
                     "`init` fails, but it or `policy check` does not report the cost of a request")
        exit_with_result()
start_test_council(program=previous_program or BULWARK, options=["--policy", policy_path])
check = print_result(run_bulwark("policy", "check", policy_path, "--key", COUNCIL_DIRECTORY + "/keys/admin-0"))
if previous_program:
    require_condition(request_pump_start().returncode == 0, "the previous release does not approve the request")
    stop_member(0, 1, 2, 3)
    start_member(0, 1, 2, 3)
    require_condition(wait_until_ready(), "the members are not ready after the upgrade")
result = print_result(request_pump_start("20s"))
require_condition(result.returncode in (0, 1), f"the request exits {result.returncode}")
check_result(result.returncode == 0 or check.returncode == 1 and "costs at least" in check.stdout + check.stderr,
             "`policy check` does not report the cost of a policy under which the council refuses every pump.start as too costly")
exit_with_result()

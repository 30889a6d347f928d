#!/usr/bin/env python3
"""`audit search --break-glass` must list the redemption of a break-glass approval. The control filters by its action."""
from auditing_helpers import *

start_test_council()
run_bulwark("request", "--action", "firmware.push", "--resource", "rtu/east/0001", "--break-glass", "--reason", "outage", "--out", "approval.cert",
            key="responder-0", expected_code=0)
run_bulwark("exec", "--action", "firmware.push", "--resource", "rtu/east/0001", "approval.cert", "--", "true", key="device-0", expected_code=0)
options = ["--action", "firmware.push"] if IS_CONTROL else ["--break-glass"]
searched_kinds = [record["request"]["kind"] for record in search_log(*options)]
exported_kinds = [json.loads(line)["request"]["kind"] for line in run_audit("export", *options, expected_code=0).stdout.splitlines()]
exit_with_bug_if("redeem" not in searched_kinds or "redeem" not in exported_kinds, f"search lists {searched_kinds} and export {exported_kinds}, without the redemption")

#!/usr/bin/env python3
"""Expected: one request that a receiver's content filter refuses does not block later events.
Actual: it blocks them for ever if the text is in the resource's name. CONTROL=1 puts the text in the justification."""
from connectors_helpers import *

FILTERED_TEXT = "union select"
start_council()
server = start_server(lambda handler, body: (403 if FILTERED_TEXT.encode() in body else 200, {}))
notifier = start_notifier()
require_condition("Posting events" in read_text("notify.log"), read_text("notify.log"))
options = ["--resource", "rtu/east/0001", "--reason", FILTERED_TEXT] if IS_CONTROL else ["--resource", "rtu/east/" + FILTERED_TEXT]
run_bulwark("request", "--action", "firmware.push", *options, expected_code=5)
use_break_glass()
is_delivered = wait_until(lambda: "break_glass.used" in json.dumps(list_delivered_messages(server)), 20)
check_result(is_delivered, f"after {len(server.requests)} posts in at most 20 s, the later break-glass event is delivered: {is_delivered}")
exit_with_result()

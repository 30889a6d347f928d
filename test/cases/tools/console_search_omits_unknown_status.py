#!/usr/bin/env python3
"""A console search for a status must list a request that has it, or fail. While the console reaches only one member of a
healthy council, it answers that nothing matches. In the control it reaches two."""
import os
import sys

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "trust"))
from trust_helpers import *

import re
import urllib.error
from concurrent.futures import ThreadPoolExecutor


def search_console(query):
    """Returns the indexes of the rows, or None for an error."""
    try:
        response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{url}api/search?query={query}", timeout=30)
    except urllib.error.HTTPError:
        return None
    return [int(entry["index"][1:]) for entry in json.load(response)["entries"]]


router = start_routed_council()
expected_indexes = {use: request_approval("--out", use + ".cert", expected_code=0)["index"] for use in ("unused", "redeemed", "revoked")}
run_bulwark("redeem", "redeemed.cert", key="device-0", expected_code=0)
run_bulwark("revoke", "revoked.cert", expected_code=0)
start_bulwark("console.log", "console", "--listen", "127.0.0.1:0", key="auditor-0")
require_condition(wait_until(lambda: "http://" in read_text("console.log")), "the console printed no URL")
url = re.search(r"http://\S+/", read_text("console.log"))[0]
require_condition(search_console("unused") == [expected_indexes["unused"]], "a search fails without a fault")
time.sleep(2)
router.refusal_delay_seconds = 0.2
router.set_route(lambda source, member_id, _: (REAL, member_id) if source or member_id < (2 if IS_CONTROL else 1) else None)
for use, indexes in zip(expected_indexes, ThreadPoolExecutor().map(search_console, expected_indexes)):
    check_result(indexes is None or expected_indexes[use] in indexes, f"query {use!r}: expected index {expected_indexes[use]} or an error, got {indexes}")
exit_with_result()

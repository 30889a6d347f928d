#!/usr/bin/env python3
"""Expected: the retry of a request that has run gets 409, "used".
Actual: once the approval has expired it gets 403, "unused". CONTROL=1 retries within the use window."""
from connectors_helpers import *

PATH, VALIDITY_SECONDS = "/gates/north/0001/open?percent=20", 10
start_council()
server = start_server()
start_proxy()
request_id, headers = create_certificate_header("floodgate.open", "floodgate/north/0001", "--context", "percent=20", "--validity", f"{VALIDITY_SECONDS}s")
first = send_proxy_request("POST", PATH, headers)
require_condition(first.status == 200, f"the first use got status {first.status}: {first.text}")
time.sleep(0 if IS_CONTROL else VALIDITY_SECONDS + 1)
retry = send_proxy_request("POST", PATH, headers)
check_result(retry.status in (409, 410), f"the retry got status {retry.status} ({retry.text}); the service acted {len(server.requests)} time, and get says {get_use(request_id)}")
exit_with_result()

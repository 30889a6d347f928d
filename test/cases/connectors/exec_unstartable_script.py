#!/usr/bin/env python3
"""Expected: a script that the kernel cannot start either runs or leaves the approval unused, as a mistyped command does.
Actual: the approval is redeemed and nothing runs. CONTROL=1 saves the script with LF and a valid first line."""
from connectors_helpers import *

SCRIPTS = {"CRLF line endings": "#!/bin/sh\r\ntouch acted #\r\n", "a byte order mark": "\ufeff#!/bin/sh\ntouch acted\n",
           "no #! line": "touch acted\n", "a missing interpreter": "#!/missing/sh\ntouch acted\n"}
start_council()
for description, text in ({"LF line endings": "#!/bin/sh\ntouch acted\n"} if IS_CONTROL else SCRIPTS).items():
    with open("start-pump", "wb") as file:
        file.write(text.encode())
    os.chmod("start-pump", 0o755)
    request_id = request_approval("--out", "approval.cert", expected_code=0)["id"]
    result = run_bulwark("exec", *PUMP, "approval.cert", "--", "./start-pump", key="device-0")
    has_run, use = os.path.exists("acted"), get_use(request_id)
    check_result(has_run or use == "unused", f"a script with {description}: has_run {has_run}, approval {use}: {result.stderr.strip()}")
    if has_run:
        os.remove("acted")
exit_with_result()

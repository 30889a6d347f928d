#!/usr/bin/env python3
"""A policy forbids one file by its digest. `exec` and `proxy` must not accept that file for the digest in upper case. CONTROL=1 requests lower case."""
from http_mocks import *

CONTENT = "withdrawn program\n"
DIGEST = hashlib.sha256(CONTENT.encode()).hexdigest()
POLICY = f"""
permit (principal in Role::"engineer", action == Action::"pump.start", resource);
forbid (principal, action == Action::"pump.start", resource) when {{ context.sha256 == "{DIGEST}" }};
permit (principal in Role::"device", action == Action::"approval.redeem", resource);
"""
REQUESTED_DIGEST = DIGEST if os.environ.get("CONTROL") == "1" else DIGEST.upper()

start_council(POLICY)
server = start_server()
start_proxy()
request_approval("--context", f"sha256={DIGEST}", expected_code=3)
for path in ("exec.cert", "proxy.cert"):
    print("the request is", request_approval("--context", f"sha256={REQUESTED_DIGEST}", "--out", path)["outcome"])
result = run_bulwark("exec", "--action", "pump.start", "--resource", "pump/east/0001", "--expect-file", "sha256=" + write_text("program.bin", CONTENT),
                     "exec.cert", "--", "sh", "-c", 'cat "$BULWARK_APPROVED_FILE_SHA256"', key="device-0")
check_condition(result.stdout != CONTENT, f"`exec` exits {result.returncode} and its command reads {result.stdout!r}, expected a refusal")
with open("proxy.cert", "rb") as file:
    response = send_proxy_request("PUT", "/pumps/east/0001/program", {"Bulwark-Certificate": base64.b64encode(file.read()).decode()}, CONTENT)
check_condition(not server.requests, f"`proxy` answers {response.status} and forwards {len(server.requests)} requests, expected 0")
sys.exit(1 if failures else 0)

#!/usr/bin/env python3
"""The `curl` recipe of docs/enforcement.md must work after 21 membership changes of 31 members. CONTROL=1 updates the requester's council.json first."""
from http_mocks import *

import http_mocks

MEMBER_COUNT, CHANGE_COUNT = 31, 21
http_mocks.SERVER_PORT, http_mocks.PROXY_PORT = BASE_PORT + 100, BASE_PORT + 101
document = read_text(os.path.join(START_DIRECTORY, os.path.dirname(__file__), "../../../docs/enforcement.md"))
recipe = document.partition("--routes examples/routes.json &\n")[2].partition("```")[0]
if "127.0.0.1:8080" not in recipe:
    print("SETUP ERROR: docs/enforcement.md has no recipe after the start of the proxy")
    sys.exit(2)

run_bulwark("init", "--dir", COUNCIL_DIRECTORY, "--members", MEMBER_COUNT, "--base-port", BASE_PORT, expected_code=0)
start_members(range(MEMBER_COUNT))
directories = [f"{COUNCIL_DIRECTORY}/members/{member_id:02}" for member_id in range(CHANGE_COUNT)]
for directory in directories:
    run_bulwark("member", "rotate", "--dir", directory, expected_code=0)
time.sleep(3)
for directory in directories:
    if not wait_until(lambda: all(fetch_operations_path(member_id, "readyz") for member_id in members), 60) \
            or apply_governance("put-members", directory + "/member.json").get("outcome") != "accepted":
        print(f"SETUP ERROR: the rotation of {directory} was not accepted")
        sys.exit(2)
if os.environ.get("CONTROL") == "1":
    run_bulwark("council", "update", expected_code=0)
server = start_server()
start_proxy("--council", shutil.copy(COUNCIL_DIRECTORY + "/council.json", "device.json"), upstream=f"http://127.0.0.1:{http_mocks.SERVER_PORT}")
create_certificate_header("floodgate.open", "floodgate/north/0001", "--context", "percent=20")
result = subprocess.run(["bash", "-c", recipe.replace("127.0.0.1:8080", f"127.0.0.1:{http_mocks.PROXY_PORT}")],
                        env=ENVIRONMENT, capture_output=True, text=True, timeout=60)
check_condition(len(server.requests) == 1, f"with a certificate of {os.path.getsize('approval.cert')} bytes the service got {len(server.requests)} requests, "
                                           f"expected 1; the recipe exits {result.returncode}: {result.stderr.strip()[-80:]}")
sys.exit(1 if failures else 0)

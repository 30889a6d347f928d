#!/usr/bin/env python3
"""A burst through a proxy with one core must use no approval without its action, also after many membership changes. Needs two cores. CONTROL=1 makes one change."""
from http_mocks import *

import http_mocks
from concurrent.futures import ThreadPoolExecutor

MEMBER_COUNT, REQUEST_COUNT = 10, 400
# 60 changes of 10 members have about as many signatures as 21 changes of 31.
CHANGE_COUNT = 1 if os.environ.get("CONTROL") == "1" else 60
http_mocks.SERVER_PORT, http_mocks.PROXY_PORT = BASE_PORT + 100, BASE_PORT + 101
http.server.ThreadingHTTPServer.request_queue_size = 4 * REQUEST_COUNT


def require_condition(is_satisfied, description):
    if not is_satisfied:
        print("SETUP ERROR:", description)
        sys.exit(2)


def open_gate(gate_number):
    try:
        return send_proxy_request("POST", f"/gates/north/{gate_number}/open?percent=20", headers, timeout=120).status
    except OSError as error:
        return type(error).__name__


def read_cpu_seconds(process):
    return sum(map(int, read_text(f"/proc/{process.pid}/stat").split()[13:15])) / os.sysconf("SC_CLK_TCK")


proxy_core, *other_cores = sorted(os.sched_getaffinity(0))
require_condition(other_cores, "the case needs two cores")
os.sched_setaffinity(0, other_cores)
run_bulwark("init", "--dir", COUNCIL_DIRECTORY, "--members", MEMBER_COUNT, "--base-port", BASE_PORT, expected_code=0)
start_members(range(MEMBER_COUNT))
directories = [f"{COUNCIL_DIRECTORY}/members/{member_id:02}" for member_id in members]
for change_index in range(CHANGE_COUNT):
    if change_index % MEMBER_COUNT == 0:
        for directory in directories:
            run_bulwark("member", "rotate", "--dir", directory, expected_code=0)
        time.sleep(3)
    wait_until(lambda: all(fetch_operations_path(member_id, "readyz") for member_id in members))
    decision = apply_governance("put-members", directories[change_index % MEMBER_COUNT] + "/member.json")
    require_condition(decision.get("outcome") == "accepted", f"change {change_index} was not accepted: {decision}")
    run_bulwark("council", "update", expected_code=0)
server = start_server()
os.sched_setaffinity(0, [proxy_core])
proxy = start_proxy(upstream=f"http://127.0.0.1:{http_mocks.SERVER_PORT}")
os.sched_setaffinity(0, other_cores)
write_text("gates.txt", "".join(f"floodgate/north/{gate_number}\n" for gate_number in range(REQUEST_COUNT)))
request_id, headers = create_certificate_header("floodgate.open", None, "--resources-file", "gates.txt", "--context", "percent=20")
time.sleep(2)
initial_cpu_seconds = read_cpu_seconds(proxy)
with ThreadPoolExecutor(REQUEST_COUNT) as executor:
    status_counts = collections.Counter(executor.map(open_gate, range(REQUEST_COUNT)))
print(f"the proxy took {1000 * (read_cpu_seconds(proxy) - initial_cpu_seconds) / REQUEST_COUNT:.1f} ms of CPU time for each request")
redeemed_count = run_json("get", "--id", request_id, expected_code=0)["redeemed_count"]
check_condition(status_counts[200] == REQUEST_COUNT, f"the statuses are {dict(status_counts)}, expected only 200")
check_condition(redeemed_count == len(server.requests), f"{redeemed_count} resources were redeemed, and {len(server.requests)} actions ran")
sys.exit(1 if failures else 0)

#!/usr/bin/env python3
"""The leader is removed from the council. A Go client that verifies an answer from that leader's block, while it also follows the membership change, must return a result.
It panics. CONTROL=1 removes a follower. It needs `go`, two cores, and the project's root as the working directory."""
from promises_helpers import *

source_path = os.path.join(START_DIRECTORY, os.path.dirname(__file__), "delayed_answer_client.go")
require_condition(subprocess.run(["go", "build", "-o", WORK_DIRECTORY + "/clients", source_path], cwd=START_DIRECTORY).returncode == 0, "go build failed")
run_bulwark("init", "--dir", COUNCIL_DIRECTORY, "--members", 5, "--base-port", BASE_PORT, "--leader-order", "central", expected_code=0)
start_members(range(5))
require_condition(wait_until(lambda: read_metric(1, "bulwark_leader") == 0), "member 0 is not the leader after 30 s")
clients = subprocess.Popen(["./clients", COUNCIL_DIRECTORY + "/council.json", COUNCIL_DIRECTORY + "/keys/eng-0000"], env={"GOMAXPROCS": "4"},
                           stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
processes.append(clients)
require_condition(clients.stdout.readline(), "the clients submitted no request")
apply_governance("remove-members", 4 if IS_CONTROL else 0)
run_bulwark("council", "update", expected_code=0)
errors = clients.communicate("\n", 90)[1]
require_condition(clients.returncode == 0 or "panic" in errors, f"the clients exit {clients.returncode}: {errors}")
check_promise(clients.returncode == 0, f"the client program exits {clients.returncode}, expected 0: {errors[:500]}")
exit_with_result()

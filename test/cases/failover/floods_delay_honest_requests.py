#!/usr/bin/env python3
"""Ten principals flood seven members that share two cores. The other requests' p99 must stay at the level of d65d89b.
It needs four cores, root and `ip`. CONTROL=1 has no flood."""
from failover_helpers import *

MAX_P99_MS = 650
cores = sorted(os.sched_getaffinity(0))
require_condition(len(cores) >= 4, f"{len(cores)} cores are available, expected at least 4")
os.sched_setaffinity(0, cores[2:4])
faults = [{"start_s": 4, "end_s": 7, "kind": "kill", "target": "leader"}] + [
    {"start_s": 1, "end_s": 8, "kind": "request_flood", "principal": f"eng-399{index}", "rate": 700, "timeout_s": 2} for index in range(0 if IS_CONTROL else 10)]
summary = json.loads(subprocess.run([
    "unshare", "-n", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", BINARY_DIRECTORY + "/bulwark-lab", "run", "--members", "7",
    "--member-cpus", f"{cores[0]},{cores[1]}", "--rate", "200", "--urgent", "0.2", "--duration", "10s", "--retries", "50", "--json",
    "--faults", write_text("faults.json", json.dumps(faults))], stdout=subprocess.PIPE, check=True).stdout)
check_result(summary["failed_count"] == 0 and summary["p99_ms"] <= MAX_P99_MS,
             f"{summary['failed_count']} requests failed, and the p99 is {summary['p99_ms']} ms, expected 0 and at most {MAX_P99_MS} ms")
exit_with_result()

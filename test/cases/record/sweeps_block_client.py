#!/usr/bin/env python3
"""A gateway with a fifth of a core has 3,600 calls with a timeout of 20 s while the council lacks a quorum. It also repeats a decided
request, which members answer from their logs. Every call must end at its timeout. CONTROL=1 repeats no request."""
import uuid

from gateway_helpers import *

start_full_council()
principals, gateway = register_engineers(400), Gateway()
request_id = str(uuid.UUID(int=int(time.time() * 1000) << 80 | 7 << 76 | 2 << 62))
gateway.start_calls("decided", ["eng-0001"], 1, id=request_id)
require_condition(gateway.wait_for_calls("decided", 5)["outcomes"] == {"approved": 1}, "the request was not approved")
signal_members(range(2 * MEMBER_COUNT // 3, MEMBER_COUNT), signal.SIGKILL)
gateway.start_calls("batch", ["eng-0002"], 2000, timeout=20)
time.sleep(0.5)
gateway.start_calls("backlog", principals, 1600, timeout=20)
core = max(os.sched_getaffinity(0))
subprocess.run(["taskset", "-apc", str(core), str(gateway.process.pid)], capture_output=True)
processes.extend(subprocess.Popen(["taskset", "-c", str(core), "sha256sum", "/dev/zero"]) for _ in range(4))
time.sleep(1)
if not IS_CONTROL:
    gateway.start_calls("retries", ["eng-0001"], 45, id=request_id, interval=0.4, timeout=20)
backlog = gateway.wait_for_calls("backlog", 60)
check_promise(backlog["open_count"] == 0 and backlog["longest_wait"] < 23,
              f"{backlog['open_count']} calls are open, and the longest took {backlog['longest_wait']} s, expected 0 and under 23 s")
exit_with_result()

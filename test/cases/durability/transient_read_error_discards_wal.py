#!/usr/bin/env python3
"""Members 2 and 3 restart, and their first read of `wal-0` fails with EIO, as during a failover of shared storage. No byte is lost, so the council must
decide after their next start. CONTROL=1 injects no error. It needs strace."""
from durability_harness import *

start_test_council()
request_approval(expected_code=0)
stop_member(2, 3)
for name in [2, 3]:
    injection = [] if IS_CONTROL else ["-e", "inject=pread64:error=EIO:when=1"]
    members[name] = start_bulwark(f"member-{name}.log", "member", "run", "--dir", directories[name],
                                  prefix=["strace", "-D", "-f", "-o", f"trace-{name}", "-P", directories[name] + "/data/wal/wal-0", "-e", "trace=pread64", *injection])
for name in [2, 3]:
    require_condition(wait_until(lambda: os.path.exists(f"trace-{name}") and ("pread64" if IS_CONTROL else "INJECTED") in read_text(f"trace-{name}")),
                      f"strace saw no read of wal-0 in member {name}")
time.sleep(3)
stop_member(2, 3, signal_number=signal.SIGKILL)
start_member(2, 3)
result = request_pump_start("10s")
print_status()
check_result(result.returncode == 0, f"a request exits {result.returncode} after a transient read error on two members whose WALs were intact")
exit_with_result()

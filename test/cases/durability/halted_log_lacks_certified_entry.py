#!/usr/bin/env python3
"""All members are killed just after an approval, and two lose their disks. `member inspect` counts the approval's entry, so the runbook "Successor council"
says that it is not missing. An auditor must then be able to read it. CONTROL=1 kills the members 2 s later."""
from durability_harness import *

# The commit QC reaches the disk with the next WAL batch or log sync, so an attempt can miss the interval.
for attempt in range(8):
    shutil.rmtree(COUNCIL_DIRECTORY, ignore_errors=True)
    start_test_council()
    request_approval(expected_code=0)
    time.sleep(0.7)
    approval = request_approval("--out", "approval.cert", expected_code=0)
    time.sleep(2 if IS_CONTROL else 0)
    stop_member(0, 1, 2, 3, signal_number=signal.SIGKILL)
    reports = [run_json("member", "inspect", "--dir", directories[name]) for name in range(4)]
    survivors = [name for name, report in enumerate(reports)
                 if report.get("log_size", 0) > approval["index"] and (IS_CONTROL or report["certified_log_size"] <= approval["index"])][:2]
    if len(survivors) == 2:
        break
require_condition(len(survivors) == 2, "no two members hold the approval only under a lock in 8 attempts")
start_member(*survivors)
require_condition(wait_until(lambda: all(fetch_path(name, "healthz")[0] == 200 for name in survivors)), "the survivors did not start")
time.sleep(2)
exports = [run_bulwark("audit", "export", "--timeout", "3s", key="auditor-0", expected_code=0)]
stop_member(*survivors)
exports.append(print_result(run_bulwark("member", "inspect", "--dir", directories[survivors[0]])))
exports += [print_result(run_bulwark("audit", "export", "--source", directories[survivors[0]] + path)) for path in ["", "/data/log"]]
check_result(any(approval["id"] in export.stdout for export in exports),
             f"entry {approval['index']} is certified and in the survivors' WALs, but no export of the halted council holds it")
exit_with_result()

#!/usr/bin/env python3
"""Members whose archive refuses every object but the oldest must not count as whole logs. The control refuses none."""
from archive_helpers import *

create_history(4300000, 20)
oldest_name = os.path.basename(list_segment_files(0)[0])
start_archive(range(3))
start_member(*range(4))
require_condition(wait_until_ready() and wait_until(lambda: all(len(list_segment_files(name, "index")) >= 2 for name in range(3)), 300), "two segments were not evicted")
serve_get = S3Handler.do_GET


def refuse_newer_objects(handler: S3Handler) -> None:
    key = handler.parse_target()[0]
    if key.endswith(".segment") and not key.endswith(oldest_name):
        handler.send_body(403, b"<Error><Code>AccessDenied</Code></Error>")
    else:
        serve_get(handler)


def count_readable_logs() -> int:
    return sum(run_bulwark("audit", "replay", "--member", name, "--from", 1500000, "--to", 1501000, "--timeout", "2s", key="auditor-0").returncode == 0 for name in range(4))


if not IS_CONTROL:
    S3Handler.do_GET = refuse_newer_objects
readable_count = count_readable_logs()
has_gaps = wait_until(lambda: run_json("status", key="admin-0")["whole_log_count"] < 4, 65)
doctor = print_result(run_bulwark("doctor", key="admin-0"))
if has_gaps:
    exit_with_bug_if(IS_CONTROL, "members with an intact archive report gaps")
stop_member(3)
shutil.rmtree(directories[3] + "/data")
start_member(3)
is_provable = wait_until(lambda: prove_entry(1500000).returncode == 0, 30)
exit_with_bug_if(not is_provable, f"status counted 4 whole logs after reads had failed at {4 - readable_count} members, and the runbook Lost disk deleted the last readable copy")

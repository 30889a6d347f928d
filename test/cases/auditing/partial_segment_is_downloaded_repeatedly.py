#!/usr/bin/env python3
"""While two segments are lost, members must not download a peer's partial segment again and again. In the control one segment is lost."""
import os
import sys

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "storage"))
from storage_helpers import *


def count_written_bytes():
    return sum(int(re.search(r"wchar: (\d+)", read_text(f"/proc/{member.pid}/io"))[1]) for member in members.values())


create_lagging_history(2110000, 10, 1500000)
start_archive(range(3))
start_member(0, 1, 2)
require_condition(wait_until_ready(timeout=90) and wait_until(lambda: all(list_segment_files(name, "index") for name in range(3)), 200), "no segment was evicted")
del S3Handler.versions[min(S3Handler.versions)]
start_member(3)
require_condition(wait_until_ready([3], 180) and glob.glob(directories[3] + "/data/log/partial-*"), "member 3 has no partial segment")
stop_member(*range(4))
if not IS_CONTROL:
    S3Handler.versions.clear()
    for member_id in range(4):
        for path in list_segment_files(member_id):
            os.remove(path)
start_member(*range(4))
require_condition(wait_until_ready(), "the members are not ready")
mebibytes = []
for _ in range(9):
    byte_count = count_written_bytes()
    time.sleep(10)
    mebibytes.append(count_written_bytes() - byte_count >> 20)
print("MiB written to files and sockets in each 10 s:", mebibytes)
exit_with_bug_if(sum(mebibytes[-3:]) > 100, "an idle council keeps copying the partial segment")

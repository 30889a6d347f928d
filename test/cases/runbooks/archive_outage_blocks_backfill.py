#!/usr/bin/env python3
"""A member must backfill from its peers during an outage of its archive, also below an evicted segment. The control has no outage."""
from archive_helpers import *

create_history(4300000, 20)
start_archive([3])
start_member(*range(4))
require_condition(wait_until_ready() and wait_until(lambda: len(list_segment_files(3, "index")) >= 2, 150), "two segments were not evicted")
stop_member(3)
os.remove(list_segment_files(3, "index")[0])  # A backfill with a retention has this state after each eviction.
for path in list_segment_files(3):
    if os.path.exists(path.removesuffix("segment") + "index"):
        os.remove(path)
if not IS_CONTROL:
    fail_archive_reads(403, "InvalidAccessKeyId")
start_member(3)
require_condition(wait_until_ready(), "the members are not ready")
# During the outage the member lacks exactly the entries that are still evicted.
name_fields = [os.path.basename(path).split("-") for path in list_segment_files(3, "index")]
expected_counts = [] if IS_CONTROL else [str(sum(int(fields[1]) - int(fields[4]) for fields in name_fields))]
is_restored = wait_until(lambda: re.findall(r"lacks (\d+)", fetch_path(3, "readyz")[1]) == expected_counts and fetch_path(3, "readyz")[0] == 200, 75)
print(*[line[:900] for line in read_text("member-3.log").splitlines() if "restore" in line][-3:], sep="\n")
print(re.search("wchar.*", read_text(f"/proc/{members[3].pid}/io"))[0])
exit_with_bug_if(not is_restored, f"three peers have the whole log, and after 75 s member 3 still reports {fetch_path(3, 'readyz')[1]!r}")

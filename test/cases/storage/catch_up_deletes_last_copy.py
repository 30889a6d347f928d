#!/usr/bin/env python3
"""A member that catches up past a segment that no peer serves must keep its own part of that segment. In the control the archive has the object."""
from storage_helpers import *

create_lagging_history(2110000, 10, 1500000)
start_archive(range(3))
start_member(0, 1, 2)
require_condition(wait_until_ready(timeout=90) and wait_until(lambda: all(list_segment_files(name, "index") for name in range(3)), 200), "no segment was evicted")
if not IS_CONTROL:
    del S3Handler.versions[min(S3Handler.versions)]

log_directory = directories[3] + "/data/log"
stored_frames = split_records(read_bytes(log_directory + "/active"))
require_condition(len(stored_frames) > 100 and not list_segment_files(3), "member 3 did not stop within the first segment")
print(f"member 3 has no retention, and holds {len(stored_frames)} frames of the first segment in {sum(map(len, stored_frames))} bytes")
start_member(3)
require_condition(wait_until_ready([3], 180), "member 3 is not ready after 180 s")
time.sleep(20)
print(*[line[:250] for line in read_text("member-3.log").splitlines()][:14], sep="\n")
print_status()
print("audit prove --index 1000:", format_result(prove_entry(1000)))
stop_member(*range(4))
paths = [path for path in glob.glob(COUNCIL_DIRECTORY + "/members/*/data/**", recursive=True) if os.path.isfile(path)]
paths = [path for path in paths if stored_frames[50] in read_bytes(path)]
print("files that hold frame 50:", paths)
# A peer may have begun a repair. It never serves restore.tmp, and deletes it at its next start.
exit_with_bug_if(all(path.endswith("restore.tmp") for path in paths), "member 3 has deleted the last copy of its frames")

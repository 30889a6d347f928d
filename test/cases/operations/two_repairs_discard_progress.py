#!/usr/bin/env python3
"""Two evicted segments must be repaired if each of their frames is intact in one of two archives.

CONTROL=1 damages only one segment. FLIP_COUNT is the number of damaged frames in each object."""
import os
import sys

sys.path.append(os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "storage"))
from storage_helpers import *

REPAIR_TIMEOUT_SECONDS = 180
create_history(4300000, 20)
start_archive(range(4))
keys = sorted(S3Handler.versions)
S3Handler.versions.update({"second/" + key: list(S3Handler.versions[key]) for key in keys})
for member_id in 2, 3:
    path = directories[member_id] + "/archive.json"
    config = json.loads(read_text(path))
    write_text(path, json.dumps({**config, "url": config["url"] + "/second"}))
start_member(*range(4))
require_condition(wait_until_ready() and wait_until(lambda: all(len(list_segment_files(name, "index")) >= 2 for name in members), 200), "no eviction")

for key in keys[:1 if IS_CONTROL else 2]:
    for archive_index, prefix in enumerate(("", "second/")):
        data = bytearray(S3Handler.versions[prefix + key][-1])
        for flip_index in range(int(os.environ.get("FLIP_COUNT", 20))):
            data[(2 * flip_index + archive_index + 1) * 10**6] ^= 1
        S3Handler.versions[prefix + key].append(memoryview(data))
for key in keys[:2]:
    first_index = int(key.split("-")[4])
    for member_id in members:  # a read reports the damage before the archive's scrub does
        run_audit("replay", "--member", member_id, "--from", first_index, "--to", first_index + 50000, "--timeout", "1s")
require_condition(any("damaged" in fetch_path(name, "readyz")[1] for name in members), "no member reports damage")
is_repaired = wait_until(lambda: all(fetch_path(name, "readyz") == (200, "ready") for name in members), REPAIR_TIMEOUT_SECONDS)
print_status()
exit_with_bug_if(not is_repaired, f"segments are damaged after {REPAIR_TIMEOUT_SECONDS} s, although two members serve each frame")

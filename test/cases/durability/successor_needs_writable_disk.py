#!/usr/bin/env python3
"""A survivor's file system is full, and then read-only. All its files are intact, so `member inspect` and `council successor` must work.
CONTROL=1 leaves the file system writable. It needs root."""
from durability_harness import *


def check_survivor(condition):
    for arguments in [["member", "inspect", "--dir", "disk/00"],
                      ["council", "successor", "--name", "successor.example", "--from", "disk/00", "--out", "successor-" + condition, *descriptors]]:
        result = print_result(run_bulwark(*arguments))
        check_result(result.returncode == 0, f"`{arguments[0]} {arguments[1]}` exits {result.returncode} for an intact survivor on a {condition} file system")


enter_mount_namespace()
start_test_council()
request_approval(expected_code=0)
time.sleep(1)
stop_member(0, 1, 2, 3)
descriptors = [generate_member(f"new-{index}", index, 10 + index, f"site-{index}") for index in range(4)]
mount_file_system("disk", "-t", "tmpfs", "-o", "size=40m", "tmpfs")
shutil.copytree(directories[0], "disk/00")
with open("disk/filler", "wb") as filler:
    filler.write(bytes(0 if IS_CONTROL else shutil.disk_usage("disk").free))
check_survivor("full")
os.remove("disk/filler")
if not IS_CONTROL:
    subprocess.run(["mount", "-o", "remount,ro", "disk"], check=True)
check_survivor("read-only")
exit_with_result()

"""Damages a mirror's active file, and fails or kills its repair. No intact frame may vanish, and a run without faults must repair it. It needs strace.
Usage: python3 mirror_fault_load.py BINARY_DIRECTORY SEED SECONDS"""
from storage_helpers import *

import random

generator = random.Random(int(sys.argv[2]))
CALLS = ["read", "pread64", "write", "pwrite64", "fsync", "fdatasync", "ftruncate", "renameat", "unlinkat", "openat", "getdents64", "fstat", "newfstatat"]
start_history_council(30000, 10)
run_audit("mirror", "--out", "source", expected_code=0)
stop_member(*range(4))
original, deadline, round_count = read_bytes("source/active"), time.time() + int(sys.argv[3]), 0
while time.time() < deadline:
    shutil.rmtree("mirror", ignore_errors=True)
    shutil.copytree("source", "mirror")
    steps, round_count = [generator.choice(["none", "flip", "flip", "first frame", "truncate"])], round_count + 1
    if steps[0] == "truncate":
        os.truncate("mirror/active", generator.randrange(len(original)))
    elif steps[0] != "none":
        flip_bit("mirror/active", generator.randrange(len(original) if steps[0] == "flip" else 13))
    damaged = read_bytes("mirror/active")
    intact_frames = [frame for frame in split_records(original) if frame in damaged]
    if generator.random() < 0.3:
        steps.append("manifest")
        flip_bit("mirror/mirror.json", 100)
    for _ in range(2):
        call = generator.choice(CALLS)
        steps.append(f"{call}:{generator.choice(['error=EIO', 'error=ENOSPC', 'signal=KILL'])}:when={generator.choice([1, 1, 2, 3, 5, 9, 14])}")
        start_bulwark("mirror.log", "audit", "mirror", "--source", "source", "--out", "mirror", "--timeout", "2s", key="auditor-0",
                      prefix=["strace", "-f", "-o", "trace", "-e", "trace=" + call, "-e", "inject=" + steps[-1]]).wait(60)
    stored = b"".join(map(read_bytes, glob.glob("mirror/damaged-*") + ["mirror/active"]))
    repair = run_audit("mirror", "--source", "source", "--out", "mirror")
    if any(frame not in stored for frame in intact_frames) or repair.returncode or read_bytes("mirror/active") != original or glob.glob("mirror/damaged-*"):
        check_condition(False, f"{steps}: {os.listdir('mirror')} {format_result(repair)}")
print(round_count, "rounds")
exit_with_result()

"""Returns member 3 to an old, partial or empty disk while the archive fails, and fails its file system calls during the catch-up.
Usage: python3 gap_load.py BINARY_DIRECTORY SEED SECONDS"""
from storage_helpers import *

import random

generator, serve_request = random.Random(int(sys.argv[2])), S3Handler.do_GET
FAULTS = ["fdatasync:error=EIO", "fsync:error=EIO", "pwrite64:error=ENOSPC", "renameat:error=EIO", "unlinkat:error=EIO", "openat:error=EMFILE", "pread64:error=EIO"]


def inject_faults() -> None:
    for _ in range(generator.randrange(4)):
        fault = f"{generator.choice(FAULTS)}:when={generator.choice([1, 2, 4, 10, 30])}"
        time.sleep(generator.uniform(0, 3))
        tracer = start_process(["strace", "-f", "-qq", "-o", "trace", "-e", "trace=" + fault.split(":")[0], "-e", "inject=" + fault, "-p", str(members[3].pid)], stderr=subprocess.DEVNULL)
        wait_until(lambda: members[3].poll() is not None, 4)
        stop_process(tracer)
        if wait_until(lambda: members[3].poll() is not None, 1.5):
            print("  ", fault, read_text("member-3.log").splitlines()[-1].replace(directories[3], "")[:200])
            start_member(3)


create_lagging_history(2110000, 10, 1500000)
data_path = directories[3] + "/data"
shutil.copytree(data_path, "old-data")
start_archive(range(4))
start_member(*range(4))
require_condition(wait_until_ready(timeout=200) and wait_until(lambda: all(list_segment_files(name, "index") for name in range(3)), 200), "no segment was evicted")
deadline = time.time() + int(sys.argv[3])
while time.time() < deadline and not failures:
    disk, outage, has_rotation = generator.choice(["old", "old", "empty", "no snapshot", "no log"]), generator.choice([503, 403, "stall"]), generator.random() < 0.5
    stop_member(3, signal_number=signal.SIGKILL)
    if disk == "no snapshot":
        os.remove(data_path + "/snapshot")
    else:
        shutil.rmtree(data_path + ("/log" if disk == "no log" else ""))
    if disk == "old":
        shutil.copytree("old-data", data_path)
    if outage == "stall":
        S3Handler.do_GET = lambda handler: time.sleep(60)
    else:
        fail_archive_reads(outage, "AccessDenied" if outage == 403 else "ServiceUnavailable")
    if has_rotation:
        approve_proposal(propose_members(*rotate_keys(generator.randrange(3))))
    started_at = time.time()
    start_member(3)
    inject_faults()
    is_ready = wait_until_ready(timeout=180)
    check_condition(is_ready, f"{disk=} {outage=} {has_rotation=}: {fetch_path(3, 'readyz')} after {time.time() - started_at:.0f} s")
    S3Handler.do_GET = serve_request
    inject_faults()
    is_whole = wait_until(lambda: fetch_path(3, "readyz") == (200, "ready"), 200)
    replay = run_audit("replay", "--member", 3)
    check_condition(is_whole and replay.returncode == 0, f"whole after {time.time() - started_at:.0f} s; {replay.stderr[-300:]}")
check_condition("no evidence" in run_bulwark("evidence", "list", key="auditor-0").stdout, "no member is convicted")
for path in glob.glob("*.log") if "LOG_DIRECTORY" in os.environ else []:
    shutil.copy(path, os.environ["LOG_DIRECTORY"])
exit_with_result()

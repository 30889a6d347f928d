"""Kills member 3, or fails its calls, at each step of a snapshot start past an unreadable segment. It needs strace.
Usage: python3 partial_fault_load.py BINARY_DIRECTORY [FILE,FAULT ...]"""
from storage_helpers import *

FAULTS = sys.argv[2:] or ["tail.tmp,renameat:signal=KILL", "active,renameat:signal=KILL", "active,openat:signal=KILL", "active,pwrite64:error=ENOSPC", "active,renameat:error=EIO"]
serve_request = S3Handler.do_GET
create_lagging_history(2110000, 10, 1500000)
data_path = directories[3] + "/data"
shutil.copytree(data_path, "old-data")
stored_frames = split_records(read_bytes(data_path + "/log/active"))
start_archive(range(3))
start_member(0, 1, 2)
require_condition(wait_until_ready(timeout=90) and wait_until(lambda: all(list_segment_files(name, "index") for name in range(3)), 200), "no segment was evicted")
for description in FAULTS:
    name, fault = description.split(",")
    shutil.rmtree(data_path)
    shutil.copytree("old-data", data_path)
    write_text("member-3.log", "")
    fail_archive_reads(403, "AccessDenied")
    for peer in range(3):
        members[peer].send_signal(signal.SIGSTOP)
    start_member(3)
    time.sleep(3)
    tracer = start_process(["strace", "-f", "-qq", "-o", "trace", "-P", f"{data_path}/log/{name}", "-e", "trace=" + fault.split(":")[0], "-e", "inject=" + fault, "-p", str(members[3].pid)])
    time.sleep(0.5)
    for peer in range(3):
        members[peer].send_signal(signal.SIGCONT)
    has_exited = wait_until(lambda: members[3].poll() is not None, 60)
    stop_process(tracer)
    stop_member(3, signal_number=signal.SIGKILL)
    print(description, f"{has_exited=}", os.listdir(data_path + "/log"))
    start_member(3)
    check_condition(wait_until_ready([3], 90), f"during the outage: {fetch_path(3, 'readyz')} {os.listdir(data_path + '/log')}")
    print(*[line[:260] for line in read_text("member-3.log").splitlines()][-12:], sep="\n")
    check_condition(any(b"".join(stored_frames) in read_bytes(path) for path in glob.glob(data_path + "/log/partial-*")), "the frames are kept")
    S3Handler.do_GET = serve_request
    check_condition(wait_until(lambda: fetch_path(3, "readyz") == (200, "ready") and not glob.glob(data_path + "/log/partial-*"), 90), f"after it: {fetch_path(3, 'readyz')} {os.listdir(data_path + '/log')}")
    check_condition(run_audit("replay", "--member", 3).returncode == 0, "the log replays")
    stop_member(3)
exit_with_result()

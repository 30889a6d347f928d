"""Fails or delays the file system calls of random members under load, with strace. After some rounds it kills them and
discards their unsynced writes. Usage: python3 syscall_fault_load.py BINARY_DIRECTORY SEED SECONDS"""
from storage_helpers import *

import collections, random, threading

generator, duration = random.Random(int(sys.argv[2])), int(sys.argv[3])
FAULTS = ["fdatasync:error=EIO", "fdatasync:error=ENOSPC", "fsync:error=EIO", "pwrite64:error=ENOSPC", "pwrite64:error=EIO", "pwrite64:error=EROFS",
          "renameat:error=EIO", "openat:error=EMFILE", "openat:error=EIO", "pread64:error=EIO", "fdatasync:delay_enter=100000", "fdatasync:delay_enter=30000"]
decided_indexes, is_running, counts = {}, True, collections.Counter()


def send_requests() -> None:
    while is_running:
        if (result := run_bulwark("request", "--action", "pump.start", "--resource", "pump/east/0001", "--timeout", "3s", "--json")).returncode in (0, 3):
            decision = json.loads(result.stdout)
            decided_indexes[decision["id"]] = decision["index"]
        time.sleep(0.03)


def list_calls(trace_path: str) -> list[str]:
    """Returns the calls in the order of their completion, and then the unfinished ones."""
    calls, unfinished = [], {}
    for line in read_text(trace_path).splitlines():
        thread_id, call = line.split(None, 1)
        if call.endswith("<unfinished ...>"):
            unfinished[thread_id] = call.removesuffix(" <unfinished ...>")
        else:
            calls.append(unfinished.pop(thread_id, "") + call.split("resumed>")[1] if call.startswith("<...") else call)
    return calls + list(unfinished.values())


def discard_unsynced_writes(calls: list[str]) -> None:
    """Zeroes all or some sectors of each write that no successful fdatasync follows."""
    unsynced = collections.defaultdict(list)
    for call in calls:
        if match := re.match(r'pwrite64\(\d+<(.*?)>, .*, (\d+), (\d+)\)\s+= \d', call):
            unsynced[match[1]].append((int(match[3]), int(match[2])))
        elif match := re.match(r"fdatasync\(\d+<(.*?)>\)\s+= 0", call):
            unsynced.pop(match[1], None)
        elif match := re.match(r'renameat\(.*?"(.*?)".*"(.*?)"\)\s+= 0', call):
            unsynced[match[2]] = unsynced.pop(match[1], [])
    for path in filter(os.path.exists, unsynced):
        with open(path, "r+b") as file:
            for offset, size in unsynced[path]:
                counts["lost write to " + os.path.basename(path)] += 1
                loss_probability = generator.choice([1, 0.5])
                for start in range(offset, offset + size, 512):
                    if generator.random() < loss_probability:
                        os.pwrite(file.fileno(), bytes(min(512, offset + size - start)), start)


start_history_council(1000)
apply_governance("set-snapshot-period", "3s")
load = start_process([BINARY_DIRECTORY + "/bulwark-lab", "run", "--council", COUNCIL_DIRECTORY + "/council.json", "--rate", "200", "--duration", f"{duration}s", "--json"],
                     stdout=open("load.json", "w"))
time.sleep(10)
sender = threading.Thread(target=send_requests, daemon=True)
sender.start()
deadline = time.time() + duration
while time.time() < deadline and not failures:
    counts["rounds"] += 1
    names, fault = generator.sample(range(4), generator.choice([1, 2, 4, 4])), generator.choice(FAULTS)
    fault += "" if "delay" in fault else f":when={generator.choice([1, 1, 2, 5, 20])}{generator.choice(['', '+'])}"
    proposal = run_bulwark("governance", "put-members", *rotate_keys(generator.randrange(4)), "--json", key="admin-0") if generator.random() < 0.25 else None
    tracers = [start_process(["strace", "-f", "-qq", "-y", "-s", "0", "-o", f"trace-{name}", "-e", "signal=none", "-e", "trace=pwrite64,fdatasync,fsync,renameat,openat,pread64",
                              "-e", "inject=" + fault, "-p", str(members[name].pid)], stderr=subprocess.DEVNULL) for name in names]
    if proposal and proposal.returncode == 5:
        counts["rotations"] += 1
        review = start_bulwark("review.log", "review", "--principal", "admin-0", "--id", json.loads(proposal.stdout)["id"], "--approve", "--yes", key="admin-1")
    time.sleep(generator.uniform(0.5, 4))
    for name in names:
        failed_calls = [call for call in list_calls(f"trace-{name}") if "INJECTED" in call and not call.startswith(("openat", "pread64"))]
        counts["failed writes"] += len(failed_calls)
        if failed_calls and not wait_until(lambda: members[name].poll() is not None, 6):
            print(f"member {name} runs after {failed_calls[:2]}")
    for name in names:
        members[name].kill()
    for name, tracer in zip(names, tracers):
        tracer.wait(30)
        members[name].wait(30)
        discard_unsynced_writes(list_calls(f"trace-{name}"))
    start_member(*names)
    if not wait_until_ready(timeout=60):
        check_condition(False, f"after {fault} on {names}: {[(fetch_path(name, 'readyz'), read_text(f'member-{name}.log')[-1200:]) for name in range(4)]}")
    if proposal and proposal.returncode == 5:
        review.wait(60)
is_running = False
sender.join()
load.wait()
summary = json.loads(read_text("load.json"))
print(dict(counts), {field: summary[field] for field in ["certified_count", "failed_count", "violations"]})
check_condition(not summary["violations"], "the load found no violation")
for name in range(4):
    exported = {record["index"]: record.get("request", {}).get("id") for record in map(json.loads, run_audit("export", "--member", name).stdout.splitlines())}
    check_condition(all(exported.get(index) == request_id for request_id, index in decided_indexes.items()), f"member {name} has all {len(decided_indexes)} decisions")
    check_condition(not glob.glob(directories[name] + "/data/wal/*.damaged") and "panic" not in read_text(f"member-{name}.log"), f"member {name} has no damaged WAL and no panic")
check_condition(run_audit("replay", "--full").returncode == 0, "the log replays")
check_condition("no evidence" in run_bulwark("evidence", "list", key="auditor-0").stdout, "no member is convicted")
for path in glob.glob("*.log") if failures and "LOG_DIRECTORY" in os.environ else []:
    shutil.copy(path, os.environ["LOG_DIRECTORY"])
exit_with_result()

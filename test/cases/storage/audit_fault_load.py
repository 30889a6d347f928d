"""Fails random file system calls of resumable audit commands, and compares their outputs with one export. It also
compares searches of random ranges on a damaged survivor with that export. Usage: python3 audit_fault_load.py BINARY_DIRECTORY SEED SECONDS"""
from storage_helpers import *

import collections, random

generator, duration, counts = random.Random(int(sys.argv[2])), int(sys.argv[3]), collections.Counter()
COMMANDS = [["mirror", "--out", "mirror"], ["mirror", "--source", "mirror", "--out", "copy"], ["export", "--out", "entries.jsonl"],
            ["export", "--source", "mirror", "--format", "csv", "--out", "entries.csv"], ["export", "--format", "parquet", "--out", "parquet"],
            ["export", "--format", "tiles", "--out", "tiles"], ["replay", "--source", "mirror", "--cursor", "replay.cursor"]]
CALLS = ["fdatasync", "fsync", "pwrite64", "renameat", "openat", "ftruncate", "pread64", "newfstatat", "fstat", "getdents64"]

start_history_council(20000, 10)
run_audit(*COMMANDS[0], expected_code=0)
load = start_process([BINARY_DIRECTORY + "/bulwark-lab", "run", "--council", COUNCIL_DIRECTORY + "/council.json", "--rate", "150", "--duration", f"{duration}s"], stdout=subprocess.DEVNULL)
while load.poll() is None and not failures:
    if generator.random() < 0.02:
        approve_proposal(propose_members(*rotate_keys(generator.randrange(4))))
    command, call = generator.choice(COMMANDS), generator.choice(CALLS)
    fault = f"{call}:error=EIO:when={generator.choice([1, 1, 2, 3, 4, 6, 9, 12])}"
    exit_code = start_bulwark("faults.log", "audit", *command, key="auditor-0", prefix=["strace", "-f", "--seccomp-bpf", "-o", "trace", "-e", "trace=" + call, "-e", "inject=" + fault]).wait(120)
    is_injected = "INJECTED" in read_text("trace")
    counts[f"injected {is_injected}, exit {exit_code}"] += 1
    if is_injected and exit_code == 0 and call in CALLS[:4]:
        print("exit 0 after", fault, command)
    if generator.random() < 0.6 and (result := run_audit(*command)).returncode and not ("--source" in command and run_audit(*COMMANDS[0]).returncode == run_audit(*command).returncode == 0):
        check_condition(False, f"{command} after {fault}: {format_result(result)}")
load.wait()
for command in COMMANDS:
    result = run_audit(*command)
    check_condition(result.returncode == 0, f"{command}: {format_result(result)}")
check_condition("panic" not in read_text("faults.log"), "no command has panicked")
for extension in ("csv", "jsonl"):
    expected, actual = run_audit("export", "--format", extension).stdout, read_text("entries." + extension)
    check_condition(expected.startswith(actual) and expected.count("\n") - actual.count("\n") < 3, f"the {extension} file equals one export")
check_condition(run_audit("replay", "--source", "copy").returncode == 0, "the copy of the mirror replays")

records = [json.loads(line) for line in expected.splitlines()][:-10]
for _ in range(110):
    first = generator.randrange(1, len(records) - 3000)
    end = first + generator.choice([1, 2, 50, 2500])
    since, until = records[first]["time"], records[end]["time"]
    options = ["--from", first, "--to", end]
    if generator.random() < 0.5:
        options, times = ["--since", since, "--until", until], [record["time"] for record in records]
        first, end = times.index(since), times.index(until)
    if counts["searches"] == 100:
        stop_member(*range(4))
        for _ in range(3):
            flip_bit(directories[0] + "/data/log/active", generator.randrange(500000, 2200000))
        start_member(0)
        time.sleep(5)
    counts["searches"] += 1
    result = run_audit("search", "--json", "--limit", 0, "--timeout", "300ms", "--council", directories[0] + "/council.json", *options)
    counts[f"search exit {result.returncode}"] += 1
    if result.returncode == 0 and [json.loads(line) for line in result.stdout.splitlines()] != records[first:end]:
        check_condition(False, f"search {options} has the entries from {first} to {end}")
print(dict(counts))
exit_with_result()

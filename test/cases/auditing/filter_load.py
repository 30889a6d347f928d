"""Compares random filters and ranges of `search`, `report` and a resumed `export` with one plain scan, beside rotations and paused members.
SEED and DURATION_SECONDS come from the environment. FIRST_PROGRAM, if set, is an earlier release that begins the mirror and the cursors."""
from auditing_helpers import *

import random

random.seed(int(os.environ.get("SEED", 1)))
end_time, first_program = time.time() + int(os.environ.get("DURATION_SECONDS", 240)), os.environ.get("FIRST_PROGRAM", BULWARK)
start_test_council(program=first_program)
ENGINEERS, requests = [f"eng-{number:04}" for number in range(4)], []
RESUMED = [("mirror", "--out", "mirror"), ("replay", "--full", "--cursor", "replay.cursor"), ("export", "--out", "all.jsonl"),
           ("export", "--out", "rtu.jsonl", "--resource", "rtu/north/0001"), ("export", "--format", "tiles", "--out", "tiles")]
for arguments in RESUMED:
    subprocess.run([first_program, "audit", *arguments], env=get_environment("auditor-0"), capture_output=True)
stop_member(*range(4))
start_member(*range(4))
require_condition(wait_until_ready(), "the members are not ready")
followers = [start_bulwark(f"follow-{index}.log", "audit", *arguments, key="auditor-0") for index, arguments in enumerate((
    ("mirror", "--follow", "--out", "followed"), ("export", "--follow", "--out", "followed.jsonl"),
    ("export", "--follow", "--format", "tiles", "--out", "followed-tiles"), ("monitor", "--state", "monitor.json", "--interval", "1s")))]


def send_random_request():
    if not requests or random.random() < 0.3:
        (action, prefix), principal = random.choice([("firmware.push", "rtu"), ("pump.start", "pump")]), random.choice(ENGINEERS)
        options = [word for number in random.sample(range(1, 4), random.choice([1, 1, 2])) for word in ("--resource", f"{prefix}/north/{number:04}")]
        if request_id := run_json("request", "--action", action, *options, key=principal).get("id"):
            requests.append((principal, request_id, options))
        return
    principal, request_id, options = random.choice(requests[-5:])
    target, kind = ("--principal", principal, "--id", request_id), random.choice(4 * ["--approve"] + ["--deny", "cancel", "redeem", "redeem", "revoke"])
    if kind.startswith("--"):
        run_bulwark("review", *target, kind, "--yes", "--reason", "test", key=random.choice(ENGINEERS))
    elif kind == "cancel":
        run_bulwark("cancel", "--id", request_id, key=principal)
    elif run_bulwark("get", *target, "--out", "approval.cert", key=principal).returncode == 0:
        run_bulwark(kind, "approval.cert", *(options[:2] if len(options) > 2 and random.random() < 0.8 else ()), key="device-0" if kind == "redeem" else "manager-0")


def list_rows(command, *options):
    result = run_audit(command, "--json", "--limit", 0, *options)
    if result.returncode:
        check_condition(False, f"{command} {options}, {format_result(result)}")
    return [json.loads(line) for line in result.stdout.splitlines()]


comparison_count = 0
while time.time() < end_time and not failures:
    for _ in range(50):
        send_random_request()
    rotate_member_keys(*random.sample(range(4), random.choice([1, 4])))
    paused = random.sample(list(members.values()), random.choice([0, 0, 1]))
    for process in paused:
        process.send_signal(signal.SIGSTOP)
    for arguments in RESUMED:
        result = run_audit(*arguments)
        check_condition(result.returncode == 0, f"{arguments} with {len(paused)} paused: {result.stderr[-300:]}")
    for process in paused:
        process.send_signal(signal.SIGCONT)
    entries = list_rows("search", "--source", "mirror")
    for _ in range(25):
        first, last = sorted(random.sample(range(len(entries)), 2))
        selection = ["--from", first, "--to", last]
        if random.random() < 0.5 and entries[first - 1]["time"] != entries[first]["time"] and entries[last - 1]["time"] != entries[last]["time"]:
            selection = ["--since", entries[first]["time"], "--until", entries[last]["time"]]
        selection += random.choice([[], ["--source", "mirror"]])
        filters = sum(random.sample([["--principal", random.choice(ENGINEERS + ["device-0", "admin-1"])], ["--action", random.choice(["firmware.*", "pump.start"])],
                                     ["--resource", random.choice(["rtu", "*/north/0002", "pump/north/0001"])],
                                     ["--outcome", random.choice(["approved", "denied", "pending", "accepted"])]], random.randint(0, 2)), [])
        for command in "search", "report":
            def list_indexes(row):
                return [row["index"]] + ([row["decision_index"]] + [item["index"] for item in row["reviews"] + row.get("uses", [])] if command == "report" else [])
            expected = [row for row in list_rows(command, *filters, "--source", "mirror") if any(first <= index < last for index in list_indexes(row))]
            actual, comparison_count = sorted(list_rows(command, *filters, *selection), key=lambda row: row["index"]), comparison_count + 1
            if actual != expected:
                check_condition(False, f"{command} {filters} {selection} lacks {[row for row in expected if row not in actual][:1]} and adds {[row for row in actual if row not in expected][:1]}")
    for path, filters in ("all.jsonl", ()), ("followed.jsonl", ()), ("rtu.jsonl", RESUMED[3][3:]):
        expected = [row["index"] for row in list_rows("search", *filters, "--source", "mirror")]
        check_condition(wait_until(lambda: [json.loads(line)["index"] for line in read_text(path).splitlines()][:len(expected)] == expected), f"{path} has {len(expected)} entries")
    for index, process in enumerate(followers):
        check_condition(process.poll() is None, f"{process.args[2:]} runs: {read_text(f'follow-{index}.log')[-200:]!r}")
print(comparison_count, "comparisons")
exit_with_result()

"""Upgrades a council under mixed load through the given releases, and checks the recorded answers against the log.
Usage: python3 upgrade_load.py NEW_DIRECTORY SEED OLD_DIRECTORY..."""
from durability_harness import *

import collections, itertools, random, threading

random.seed(int(sys.argv[2]))
programs = [os.path.join(START_DIRECTORY, path, "bulwark") for path in sys.argv[3:]] + [BULWARK]
client_program, is_stopped, counter = programs[0], threading.Event(), itertools.count()
answers, approvals, pending_requests, errors = [], [], [], collections.Counter()
redemption_counts = collections.Counter()


def call_program(*arguments, key="eng-0000", program=None):
    result = subprocess.run([program or client_program, *map(str, arguments), "--json"], env=get_environment(key), capture_output=True, text=True, timeout=100)
    try:
        answer = json.loads(result.stdout)
    except ValueError:
        answer = {}
    if result.returncode in (1, 2, 4):
        errors[arguments[0], result.returncode, re.sub(r"[0-9a-f-]{36}|\d+", "N", result.stderr + str(answer.get("error", "")))[:300]] += 1
    if "index" in answer and "id" in answer:
        answers.append(answer)
    return answer


def redeem_approval(path):
    answer = call_program("redeem", path, key="device-0")
    redemption_counts[path] += answer.get("outcome") == "accepted"
    return answer


def approve_request(answer, reviewer):
    return call_program("review", "--principal", answer["principal"], "--id", answer["id"], "--approve", "--yes", key=reviewer)


def govern_council(*arguments):
    if (answer := call_program("governance", *arguments, key="admin-0")).get("outcome") == "pending":
        approve_request(answer, "admin-1")


def run_load():
    while not is_stopped.wait(0.05) and (number := next(counter)) < 5000:
        path = f"{number}.cert"
        action, resource = random.choice([("pump.start", "pump/east/1"), ("spillway.open", f"spillway/dam{number % 9}/1"), ("firmware.push", "rtu/north/1"),
                                          ("lease.acquire", f"pump/a/{number % 5}"), ("lease.release", f"pump/a/{number % 5}")])
        arguments = ["request", "--action", action, "--resource", resource]
        answer = call_program(*arguments, "--out", path)
        if answer.get("outcome") == "approved":
            approvals.append((path, arguments, answer, redeem_approval(path) if random.random() < 0.5 else {}))
        elif answer.get("outcome") == "pending" and "error" not in approve_request(answer, "eng-0001"):
            pending_requests.append(answer)
        if number % 10 == 0:
            govern_council("put-resource", f"pump/b/{number}")


def update_audit_files(program):
    for arguments in [["mirror", "--out", "mirror"], ["export", "--out", "log.jsonl", "--cursor", "log.cursor"], ["export", "--format", "tiles", "--out", "tiles"],
                      ["replay", "--full", "--cursor", "replay.cursor"]]:
        call_program("audit", *arguments, key="auditor-0", program=program)


start_test_council(program=programs[0])
govern_council("set-snapshot-period", random.choice(["200ms", "2s", "1h"]))
threads = [threading.Thread(target=run_load, daemon=True) for _ in range(3)]
for thread in threads:
    thread.start()
for previous, program in itertools.pairwise(programs):
    fault = random.choice(["none", "lagging", "wiped", "rotated"])
    time.sleep(2)
    if fault == "rotated":
        for name in range(4):
            call_program("member", "rotate", "--dir", directories[name])
        time.sleep(2.5)
        govern_council("put-members", *[directories[name] + "/member.json" for name in range(4)])
    elif fault != "none":
        stop_member(2)
    time.sleep(2)
    update_audit_files(previous)
    stop_member(*members, signal_number=random.choice([signal.SIGKILL, signal.SIGTERM]))
    if fault == "wiped":
        shutil.rmtree(directories[2] + "/data")
    for _ in range(random.choice([0, 4])):
        start_member(0, 1, 2, 3, program=program)
        time.sleep(random.random())
        check_result(all(process.poll() is None for process in members.values()), "a member exited after the upgrade")
        stop_member(0, 1, 2, 3, signal_number=signal.SIGKILL)
    start_member(0, 1, 2, 3, program=program)
    check_result(wait_until_ready(), f"the members are not ready after the upgrade with fault={fault}: {read_text('member-2.log')[-1500:]}")
    time.sleep(3)
    client_program = program
    print(fault, run_bulwark("status").stdout.splitlines()[-1])
is_stopped.set()
for thread in threads:
    thread.join()

for path, arguments, answer, redemption in approvals:
    check_result(call_program(*arguments, "--id", answer["id"]).get("index") == answer["index"], f"the retry of {answer} gets another entry")
    if "index" in redemption:
        retry = call_program("redeem", path, "--id", redemption["id"], key="device-0")
        check_result(retry.get("index") == redemption["index"], f"the retry of redemption {redemption['index']} gets {retry}")
    last = redeem_approval(path)
    check_result(redemption_counts[path] == 1 or "error" in redemption, f"{path} was redeemed {redemption_counts[path]} times: {last}")
for answer in pending_requests:
    approve_request(answer, "eng-0002")
    check_result(call_program("get", "--id", answer["id"]).get("outcome") == "approved", f"two reviews did not approve {answer}")
update_audit_files(BULWARK)
entries = [json.loads(line) for line in read_text("log.jsonl").splitlines()]
check_result([entry["index"] for entry in entries] == list(range(len(entries))), "the resumed export repeats or omits an index")
for answer in answers:
    entry = entries[answer["index"]]
    check_result((entry["request"]["id"], entry["decision"]["outcome"]) == (answer["id"], answer["outcome"]), f"the answer for {answer['id']} differs from {entry}")
for source in [["--member", name] for name in range(4)] + [["--source", "mirror"]]:
    check_result("entry_count" in call_program("audit", "replay", "--full", *source, key="auditor-0"), f"the full replay of {source} fails")
check_result("no evidence" in run_bulwark("evidence", "list", key="auditor-0").stdout, "a member is convicted")
print(f"{len(answers)} answers, {len(entries)} entries; errors:", *errors.items(), sep="\n  ")
exit_with_result()

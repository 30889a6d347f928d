"""Runs random runbooks under load, each with a random fault. SEED, DURATION_SECONDS and ENTRY_COUNT come from the environment."""
from runbooks_harness import *

import random, threading

random.seed(int(os.environ.get("SEED", 1)))
create_history(int(os.environ["ENTRY_COUNT"]), 20) if "ENTRY_COUNT" in os.environ else create_council()
names, approvals, end_time = list(range(4)), [], time.time() + int(os.environ.get("DURATION_SECONDS", 150))
start_member(*names)
require_condition(wait_until_ready(), "the members are not ready")


def send_requests():
    while time.time() < end_time:
        result = request_approval("--timeout", "3s")
        if result.get("outcome") == "approved":
            approvals.append(result)
        time.sleep(0.3)


def inject_fault(kind, targets, delay_seconds, duration_seconds):
    time.sleep(delay_seconds)
    if kind == "kill":
        stop_member(*targets, signal_number=signal.SIGKILL)
        time.sleep(duration_seconds)
        start_member(*targets)
    elif kind == "pause":
        for signal_number in signal.SIGSTOP, signal.SIGCONT:
            for name in targets:
                members[name].send_signal(signal_number)
            time.sleep(duration_seconds * (signal_number == signal.SIGSTOP))
    else:
        tracers = [subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-p", str(members[name].pid), "-e", "trace=fsync,fdatasync",
                                     "-e", "inject=fsync,fdatasync:delay_enter=20s"]) for name in targets]
        time.sleep(duration_seconds)
        for tracer in tracers:
            stop_process(tracer)


threading.Thread(target=send_requests, daemon=True).start()
step_count = 0
while time.time() < end_time and not failures and step_count < 60:
    step_count += 1
    procedure, member_id, request_id = random.choice(["rotate", "replace", "wipe"]), random.randrange(4), None
    if procedure == "rotate":
        request_id = propose_members(*rotate_keys(*random.sample(names, random.choice([1, 2, 4, 4]))))
    elif procedure == "replace":
        run_bulwark("council", "update", expected_code=0)
        new_name = f"new-{step_count}"
        request_id = propose_members(generate_member(new_name, member_id, 4 + step_count, ("central", "north", "east", "south")[member_id]))
        initialize_member(new_name)
        start_member(new_name)
    else:
        stop_member(names[member_id])
        shutil.rmtree(directories[names[member_id]] + "/data")
        start_member(names[member_id])
    fault = (random.choice(["kill", "kill", "pause", "stall"]), random.sample(names, random.choice([1, 2, 4])), random.uniform(0, 0.2), random.choice([0.2, 2, 7]))
    print(step_count, procedure, member_id, fault, flush=True)
    injector = threading.Thread(target=inject_fault, args=fault)
    injector.start()
    review = approve_proposal(request_id) if request_id else None
    injector.join()
    if review:
        is_reported_in_force = "is in force." in review.stderr
        if is_reported_in_force and procedure == "replace":
            stop_member(names[member_id])
        for name in names:
            run_without_key("member", "prune-keys", "--dir", directories[name])
        check_condition(wait_until(lambda: request_pump_start().returncode == 0, 40), "the council decides")
        if not is_reported_in_force:
            check_condition(review.returncode != 0 or "NOT in force" not in review.stderr, "review does not deny an accepted change")
            wait_until(lambda: approve_proposal(request_id).returncode in (0, 3), 30)
        check_condition(run_json("get", "--id", request_id, key="admin-0").get("outcome") == "accepted", "the proposal is accepted")
        if procedure == "replace":
            if names[member_id] in members:
                stop_member(names[member_id])
            names[member_id] = new_name
    check_condition(wait_until(lambda: all(fetch_path(name, "readyz") == (200, "ready") for name in names), 120 if "ENTRY_COUNT" in os.environ else 40), "all are ready")
if failures:
    print_status()
    for name in members:
        print(name, members[name].poll(), read_text(f"member-{name}.log")[-2500:])
else:
    check_condition(print_result(run_bulwark("doctor", key="admin-0")).returncode == 0, "doctor exits 0")
    check_condition(all(run_json("get", "--id", approval["id"]).get("index") == approval["index"] for approval in approvals), f"{len(approvals)} approvals keep their index")
exit_with_result()

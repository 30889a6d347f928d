"""Damages `log/active` of stopped or running members, always leaving one copy of each frame. SEED and DURATION_SECONDS come from the environment."""
from auditing_helpers import *

import itertools, random

random.seed(int(os.environ.get("SEED", 1)))
start_history_council(12000, random.choice([10, 300]))
end_time = time.time() + int(os.environ.get("DURATION_SECONDS", 300))
while time.time() < end_time and not failures:
    if random.random() < 0.35:
        rotate_member_keys(*random.sample(range(4), random.choice([1, 4])))
    request_approval()
    expected = run_audit("export", expected_code=0).stdout
    names, is_running = random.sample(range(4), random.choice([1, 2, 3, 4])), random.random() < 0.25
    if not is_running:
        stop_member(*names, signal_number=random.choice([signal.SIGTERM, signal.SIGKILL]))
    intact_names, faults = {}, []
    for name in names:
        path = directories[name] + "/data/log/active"
        offsets = [0, *itertools.accumulate(map(len, split_records(read_bytes(path))))]
        frame_count = len(offsets) - 1
        for number in {random.choice([0, 1, frame_count - 1, frame_count - 2, random.randrange(frame_count)]) for _ in range(random.randint(1, 3))}:
            if intact_names.setdefault(number, random.randrange(4)) != name:
                offset = random.choice([0, 4, 5, 6, 8, 100, offsets[number + 1] - offsets[number] - 1])
                flip_bit(path, offsets[number] + offset)
                faults.append(f"member {name} frame {number}/{frame_count} byte {offset}")
    print("running" if is_running else "stopped", names, faults, flush=True)
    if not is_running:
        start_member(*names)
    else:
        for name in names:
            run_audit("replay", "--member", name, "--timeout", "1s")
    if random.random() < 0.4:
        time.sleep(random.uniform(0, 1.5))
        stop_member(*names, signal_number=signal.SIGKILL)
        start_member(*names)
    check_condition(wait_until_ready(timeout=60), "all members are ready")
    for name in [] if failures else range(4):
        check_condition(wait_until(lambda: run_audit("export", "--member", name).stdout.startswith(expected), 45), f"member {name} has the log")
    check_condition(wait_until(lambda: "its log" not in run_bulwark("status").stdout, 30), "status shows no gap")
    check_condition(run_json("evidence", "list", key="auditor-0").get("evidence") == [], "no member is convicted")
if failures:
    print_status()
    for name in members:
        print(name, members[name].poll(), read_text(f"member-{name}.log")[-2500:])
exit_with_result()

#!/usr/bin/env python3
"""The leader's clock is 2.905 s slow, which the voting rules allow, and links take 33 ms. `review`, `pending` and `principals` must work.
All time out while the council certifies requests, and the leader is not replaced. CONTROL=1 gives the leader a correct clock.
CLOCK_LAG_MS, LINK_DELAY_MS and READ_TIMEOUT override the values."""
from promises_helpers import *

CLOCK_LAG_MS = 0 if IS_CONTROL else int(os.environ.get("CLOCK_LAG_MS", 2905))
LINK_DELAY_MS = int(os.environ.get("LINK_DELAY_MS", 33))


def start_skewed_member(member_id):
    """Runs the member in bulwark-lab, whose only active fault is the wall clock. The other members run `bulwark member run`."""
    command = [BULWARK + "-lab", "agent"]
    faults = [{"kind": "clock_skew", "skew_ms": -CLOCK_LAG_MS}] if CLOCK_LAG_MS else []
    configuration = json.dumps({"Directory": get_member_directory(member_id), "NetworkPath": write_text("network", ""), "Faults": faults}) + "\n"
    # A network file of zeros adds no delay. The error for an empty file ends with the required size.
    os.truncate("network", int(subprocess.run(command, input=configuration, capture_output=True, text=True).stderr.split("expected ")[1].split()[0]))
    with open(f"member-{member_id}.log", "a") as log:
        members[member_id] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=log, text=True)
    processes.append(members[member_id])
    members[member_id].stdin.write(configuration)
    members[member_id].stdin.flush()


create_proxied_council(4, "--leader-order", "central")
inbound_delays.update({member_id: LINK_DELAY_MS / 1000 for member_id in range(4)})
start_skewed_member(0)
start_members([1, 2, 3])
time.sleep(3)  # no block is older than the genesis
# A scheduling delay can make a block too old for a vote, which replaces the leader until its hold-down ends. So a pass needs several attempts.
for attempt in range(4):
    request_id = run_json("request", "--action", "firmware.push", "--resource", "rtu/east/0001", expected_code=5)["id"]
    wait_until(lambda: read_metric(1, "bulwark_leader") == 0, 15)
    time.sleep(0.5)
    commands = {arguments[0]: start_bulwark(f"{arguments[0]}-{attempt}.log", *arguments, "--timeout", os.environ.get("READ_TIMEOUT", "3s"), key=key) for key, *arguments in (
        ("eng-0001", "review", "--principal", "eng-0000", "--id", request_id, "--approve", "--yes"), ("eng-0001", "pending"), ("admin-0", "principals"))}
    for name, process in commands.items():
        check_promise(process.wait() == 0, f"`bulwark {name}` exits {process.returncode}, expected 0: {read_text(f'{name}-{attempt}.log').strip().splitlines()[-1]}")
    if failures or IS_CONTROL:
        break
request_approval(expected_code=0)
print("The council still certifies requests.\n" + run_bulwark("status").stdout)
exit_with_result()

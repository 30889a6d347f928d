"""Repeatedly kills member 3 under load, and restores or damages a random subset of its files. It must always vote again, and must not be convicted.
Usage: python3 damage_load.py BINARY_DIRECTORY SEED SECONDS ENTRY_COUNT"""
from durability_harness import *

import random

random.seed(int(sys.argv[2]))
duration = int(sys.argv[3])


def copy_file(source, target):
    """Copies a file of a running member, which can disappear meanwhile. Sealed segments are linked."""
    try:
        if os.path.exists(target):
            os.remove(target)
        (os.link if source.endswith(".segment") else shutil.copy2)(source, target)
    except FileNotFoundError:
        pass


def damage_file(name):
    path, kind = f"{data_directory}/{name}", random.choice(["flip", "truncate", "empty", "delete", "restore", "restore"])
    if kind == "restore":
        copy_file(f"{random.choice(backups)}/{name}", path)
    elif kind == "delete":
        os.remove(path)
    elif size := os.path.getsize(path):
        os.rename(shutil.copy(path, "private-copy"), path)
        offset = random.randrange(min(size, random.choice([size, 1 << 16])))
        flip_bit(path, offset) if kind == "flip" else os.truncate(path, offset if kind == "truncate" else 0)
    return f"{kind} {name[:30]}"


create_history(int(sys.argv[4]))
start_member(0, 1, 2, 3)
require_condition(wait_until_ready(), "the members are not ready after 40 s")
apply_governance("set-snapshot-period", "3s")
load = start_process([BINARY_DIRECTORY + "/bulwark-lab", "run", "--council", COUNCIL_DIRECTORY + "/council.json", "--rate", "150", "--duration", f"{duration}s", "--json"],
                     stdout=open("load.json", "w"), stderr=subprocess.DEVNULL)
data_directory, backups, round_count, deadline = directories[3] + "/data", [], 0, time.time() + duration
while time.time() < deadline:
    round_count += 1
    backups.append(shutil.copytree(data_directory, f"backup-{round_count}", copy_function=copy_file))
    if len(backups) > 4:
        shutil.rmtree(backups.pop(random.randrange(4)))
    if round_count % 12 == 0:
        name = random.randrange(4)
        run_bulwark("member", "rotate", "--dir", directories[name], expected_code=0)
        apply_governance("put-members", directories[name] + "/member.json")
    time.sleep(random.random())
    stop_member(3, signal_number=signal.SIGKILL)
    if random.random() < 0.2:
        changes = ["overlay " + (backup := random.choice(backups))]
        shutil.copytree(backup, data_directory, copy_function=copy_file, dirs_exist_ok=True)
    else:
        names = ["council.json", "snapshot", "log/tail", "log/active", "wal/wal-0", "wal/wal-1", *sorted(glob.glob("log/seals/*", root_dir=data_directory))[-1:],
                 *glob.glob("log/segments/*", root_dir=data_directory)]
        changes = [damage_file(name) for name in random.sample(names, random.randint(1, 3)) if os.path.exists(f"{data_directory}/{name}")]
    start_member(3)
    wait_until(lambda: members[3].poll() is not None or fetch_path(3, "readyz")[0] == 200, 60)
    if not wait_until_ready([3], 2):
        check_result(False, f"round {round_count}, {changes}: {fetch_path(3, 'readyz')}: {read_text('member-3.log')[-600:]}")
        stop_member(3, signal_number=signal.SIGKILL)
        shutil.rmtree(data_directory)
        start_member(3)
        require_condition(wait_until_ready(timeout=60), "member 3 is not ready after a wipe")
load.wait()
summary = json.loads(read_text("load.json"))
print(f"{round_count} rounds,", {field: summary[field] for field in ["certified_count", "failed_count", "violations"]})
check_result(not summary["violations"], "the load found a violation")
check_result(wait_until(lambda: run_bulwark("audit", "replay", "--member", 3, key="auditor-0").returncode == 0, 90), "the log of member 3 does not replay")
check_result("no evidence" in run_bulwark("evidence", "list", key="auditor-0").stdout, "a member is convicted")
exit_with_result()

"""Damages copies of a mirror and of a member's log at random, and compares each audit that exits 0 with that of the intact copy."""
from auditing_helpers import *

import collections, hashlib, random
from log_frames import Frame, get_log_size, read_private_key


def hash_directory(path):
    return {name: (os.stat(name).st_mtime_ns, os.path.isfile(name) and hashlib.sha256(read_bytes(name)).digest())
            for name in glob.glob(path + "/**", recursive=True) + glob.glob(path + "/.*")}


def damage_frames(path):
    """Returns the kind of damage by frame number."""
    records = split_records(read_bytes(path))
    changed, faults = list(records), {}
    for number in random.sample(range(len(records)), random.randint(1, 3)):
        faults[number] = kind = random.choice(["flip", "flip", "zero", "drop", "replace", "cut", "forge"])
        record = bytearray(records[number])
        if kind == "forge" and number > 0:
            frame = Frame(records[number])
            frame.parse_payload()
            frame.entries = [entry.replace(b"eng-0", b"eng-9") for entry in frame.entries]
            frame.last = frame.derive_last_header()
            frame.certify_last_header(retired_keys)
            record = frame.encode_record()
        elif kind == "flip":
            record[random.choice([random.randrange(12), random.randrange(len(record))])] ^= 1
        changed[number] = {"zero": bytes(len(record)), "drop": b"", "replace": random.choice(records), "cut": record[:len(record) // 2]}.get(kind, record)
    with open(path, "wb") as file:
        file.write(b"".join(changed))
    return faults


start_history_council(30000, 10)
retired_keys = [read_private_key(directories[name] + "/keys/signing-0") for name in range(4)]
if "ROTATE" in os.environ:
    rotate_member_keys(*range(4))
    run_bulwark("council", "update", expected_code=0)
for _ in range(3):
    request_pump_start()
run_audit("mirror", "--out", "first", expected_code=0)
stop_member(*range(4))
log_directory = directories[0] + "/data/log"
run_audit("mirror", "--source", log_directory, "--out", "first", expected_code=0)
ends = [get_log_size(Frame(record).last) for record in split_records(read_bytes("first/active"))]
counts, deadline = collections.Counter(), time.time() + int(os.environ.get("DURATION", 60))
while time.time() < deadline:
    original = random.choice(["first", log_directory])
    for name, source in (("copy", original), ("other", "first")):
        shutil.rmtree(name, ignore_errors=True)
        shutil.copytree(source, name)
    faults = damage_frames("copy/active")
    digests = hash_directory("copy")
    for _ in range(5):
        first = random.randrange(1, 30000)
        last = first + random.choice([3, 500, 3000])
        bounds = ["--from", first, "--to", last]
        arguments = random.choice([["search", "--json", "--limit", 0, *bounds], ["report", "--json", "--limit", 0, *bounds], ["export", *bounds],
                                   ["search", "--json", "--limit", 0, "--principal", "eng-0002", *bounds]])
        result = run_audit(*arguments, "--source", "copy")
        counts[arguments[0], result.returncode] += 1
        is_needed = any(ends[number] >= first - 1100 and (ends[number - 1] if number else 0) <= last + 1100 for number in faults)
        if result.returncode == 0 and result.stdout != run_audit(*arguments, "--source", original).stdout or "eng-9" in result.stdout or result.returncode > 1:
            check_condition(False, f"{faults} {arguments}: {format_result(result)}")
        elif result.returncode and not is_needed and arguments[0] != "report":
            print("refused:", faults, arguments, result.stderr[-230:].strip(), flush=True)
    other_faults = damage_frames("other/active")
    intact = [record for record in split_records(read_bytes("first/active")) if record in read_bytes("other/active")]
    result = run_audit("mirror", "--source", "copy", "--out", "other")
    counts["mirror", result.returncode] += 1
    kept = b"".join(read_bytes(path) for path in glob.glob("other/*") if os.path.isfile(path))
    if any(record not in kept for record in intact) or result.returncode == 0 and read_bytes("other/active") != read_bytes("first/active"):
        check_condition(False, f"frames are lost or wrong: {faults} {other_faults}: {format_result(result)}")
    elif result.returncode and not faults.keys() & other_faults.keys():
        print("unrepaired:", faults, other_faults, result.stderr[-300:].strip(), flush=True)
    if digests != hash_directory("copy"):
        check_condition(False, f"the source has changed: {faults}")
print(counts)
exit_with_result()

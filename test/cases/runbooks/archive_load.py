#!/usr/bin/env python3
"""Damages local files and archived objects of a long log at random, beside kills, rotations and following audits.

Run it under .ci/with-s3. Member 3 has no archive, and each round leaves its copy or the archive's intact. SEED and DURATION_SECONDS are optional.
"""
from runbooks_harness import *

import random, threading

ARCHIVE_URL = os.environ["BULWARK_TEST_S3_URL"]
ENVIRONMENT.update({name: os.environ[name] for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")})
generator = random.Random(int(os.environ.get("SEED", 1)))
decided_indexes, is_running = {}, True
AUDIT_COMMANDS = {"mirror": ["mirror", "--out", "mirror"], "export": ["export", "--from", 4300000, "--out", "entries.jsonl"]}


def log_event(*fields: object) -> None:
    print(time.strftime("%H:%M:%S"), *fields, flush=True)


def call_archive(segment_name: str, *options: str) -> bool:
    return subprocess.run(["curl", "--silent", "--fail", "--aws-sigv4", "aws:amz:us-east-1:s3", "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", "--user",
                           f"{ENVIRONMENT['AWS_ACCESS_KEY_ID']}:{ENVIRONMENT['AWS_SECRET_ACCESS_KEY']}", *options, f"{ARCHIVE_URL}/{council_id}/{segment_name}"]).returncode == 0


def damage_file(path: str) -> str:
    """Replaces the file, since a segment may be a hard link."""
    data, kind = bytearray(open(path, "rb").read()), generator.choice(["frame", "start", "index", "footer", "truncate", "zero"])
    if not data:
        return "empty"
    if kind == "truncate":
        del data[generator.randrange(len(data)):]
    elif kind == "zero":
        offset = generator.randrange(len(data))
        data[offset:offset + 2**20] = bytes(len(data[offset:offset + 2**20]))
    else:
        data[{"frame": generator.randrange(len(data)), "start": min(7, len(data) - 1), "index": max(len(data) - 5000, 0), "footer": -1}[kind]] ^= 16
    with open(path + ".new", "wb") as file:
        file.write(data)
    os.rename(path + ".new", path)
    return kind


def damage_member(name: int) -> None:
    data_path = directories[name] + "/data"
    kinds = generator.sample(["segments", "segments", "delete", "active", "tail", "snapshot", "seals", "wipe", "log", "end"], generator.randint(1, 3))
    stop_member(name, signal_number=signal.SIGKILL)
    for kind in kinds:
        paths = glob.glob(data_path + {"segments": "/log/segments/*", "delete": "/log/segments/*", "seals": "/log/seals/*", "snapshot": "/snapshot"}.get(kind, "/log/" + kind))
        if kind in ("wipe", "log"):
            shutil.rmtree(data_path + ("/log" if kind == "log" else ""), ignore_errors=True)
        elif kind == "end":
            for path in glob.glob(data_path + "/log/active") + glob.glob(data_path + "/log/tail"):
                os.remove(path)
        elif paths:
            path = generator.choice(paths)
            kind += f" {path[-70:]} {os.remove(path) if kind == 'delete' else damage_file(path)}"
        log_event("member", name, kind)
    start_member(name)


def damage_archive() -> None:
    segment_name = generator.choice(segment_names[:2])
    if generator.random() < 0.4:
        log_event("archive delete", segment_name[:25], call_archive(segment_name, "--request", "DELETE"))
    elif call_archive(segment_name, "--output", "object"):
        log_event("archive", damage_file("object"), segment_name[:25], call_archive(segment_name, "--upload-file", "object"))


def send_requests() -> None:
    while is_running:
        if (result := run_bulwark("request", "--action", "pump.start", "--resource", "pump/east/0001", "--timeout", "3s", "--json")).returncode in (0, 3):
            decision = json.loads(result.stdout)
            decided_indexes[decision["id"]] = decision["index"]
        time.sleep(0.3)


def check_processes() -> None:
    for name, process in list(members.items()):
        if process.poll() is not None:
            check_condition(False, f"member {name} exited {process.returncode}: {read_text(f'member-{name}.log')[-1500:]}")
            start_member(name)
    for name, arguments in AUDIT_COMMANDS.items():
        if name in auditors and auditors[name].poll() not in (None, -signal.SIGKILL):
            check_condition(False, f"audit {name} exited {auditors[name].returncode}: {read_text(name + '.log')[-600:]}")
        if name not in auditors or auditors[name].poll() is not None:
            auditors[name] = start_bulwark(name + ".log", "audit", *arguments, "--follow", key="auditor-0")


def is_whole() -> bool:
    check_processes()
    return all(fetch_path(name, "readyz") == (200, "ready") for name in range(4))


def is_replayed(name: int) -> bool:
    result = run_bulwark("audit", "replay", "--member", name, "--timeout", "2s", key="auditor-0")
    if result.returncode:
        log_event("replay", name, result.returncode, result.stderr[-300:].strip())
    return result.returncode == 0


create_history(4300000, 20)
council_id = json.loads(read_text(COUNCIL_DIRECTORY + "/council.json"))["council_id"]
segment_names, auditors = [os.path.basename(path) for path in list_segment_files(0)], {}
for name in range(3):
    write_text(directories[name] + "/archive.json", json.dumps({"url": ARCHIVE_URL, "retention_days": 1, "read_only": name == 2}))
start_member(*range(4))
require_condition(wait_until_ready() and wait_until(lambda: all(len(list_segment_files(name, "index")) >= 2 for name in range(3)), 300), "no eviction")
load = threading.Thread(target=send_requests, daemon=True)
load.start()
deadline = time.time() + int(os.environ.get("DURATION_SECONDS", 600))
while time.time() < deadline and not failures:
    check_processes()
    name = generator.randrange(4)
    if generator.random() < 0.3:
        result = run_bulwark("governance", "put-members", *rotate_keys(*range(4)), "--json", key="admin-0")
        log_event("rotation", approve_proposal(json.loads(result.stdout)["id"]).returncode if result.returncode == 5 else result.stderr)
    if name != 3 and generator.random() < 0.5:
        damage_archive()
    damage_member(name)
    for _ in range(generator.randint(0, 3)):
        time.sleep(generator.uniform(0, 8))
        check_processes()
        killed = generator.choice([name, name, generator.randrange(4)])
        log_event("kill", killed)
        stop_member(killed, signal_number=signal.SIGKILL)
        start_member(killed)
        if generator.random() < 0.3:
            auditors[generator.choice(list(auditors))].kill()
    has_recovered = wait_until(lambda: is_whole() and is_replayed(name) and is_whole(), 300)
    check_condition(has_recovered, f"{time.strftime('%H:%M:%S')} recovery: {[fetch_path(name, 'readyz')[1] for name in range(4)]}")
is_running = False
load.join()
time.sleep(5)
exported = {record["index"]: record.get("request", {}).get("id") for record in map(json.loads, open("entries.jsonl"))}
check_condition(bool(decided_indexes) and all(exported.get(index) == request_id for request_id, index in decided_indexes.items()), f"the export has all {len(decided_indexes)} decisions")
check_condition(list(exported) == list(range(4300000, 4300000 + sum(1 for _ in open("entries.jsonl")))), "the export has each index once")
check_condition(print_result(run_bulwark("audit", "replay", "--source", "mirror")).returncode == 0, "the mirror replays")
if failures and "LOG_DIRECTORY" in os.environ:
    for path in glob.glob("*.log"):
        shutil.copy(path, os.environ["LOG_DIRECTORY"])
exit_with_result()

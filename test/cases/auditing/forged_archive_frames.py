#!/usr/bin/env python3
"""An audit with --archive must give the members' result or fail, whatever the archive serves, also with retired keys. The control serves the true frames."""
from auditing_helpers import *
from log_frames import *
from s3_mock import S3Handler, start_s3_mock


def forge_records(change_frame):
    """Returns the frames up to the block before the seal. The last is passed to change_frame, and certified with the retired keys."""
    frame = Frame(records[seal_number - 1])
    frame.parse_payload()
    frame.proposers, frame.times, frame.entry_counts = frame.proposers[:-1], frame.times[:-1], frame.entry_counts[:-1]
    frame.entries, frame.last = frame.entries[:sum(frame.entry_counts)], frame.last[:64] + frame.last[32:64] + frame.last[96:]
    change_frame(frame)
    frame.last = frame.derive_last_header()
    frame.certify_last_header(retired_keys)
    return records[:seal_number - 1] + [frame.encode_record()]


def keep_frame(frame):
    pass


def delay_times(frame):
    frame.times = [block_time + 3_600_000_000 for block_time in frame.times]


def change_resource(frame):
    frame.entries = [entry.replace(b"pump/east/0001", b"pump/east/0002") for entry in frame.entries]


def move_entries(frame):
    frame.entry_counts = [0] * (len(frame.entry_counts) - 1) + [sum(frame.entry_counts)]


def run_commands(*options):
    time_range = ["--since", since, "--until", until]
    commands = (["search", "--json", "--limit", 0, *time_range], ["search", "--json", "--limit", 0, "--to", end_index, "--resource", "pump/east/0001"],
                ["report", "--json", *time_range], ["export", "--format", "csv", *time_range])
    return [run_audit(*command, "--timeout", "3s", *options) for command in commands]


start_test_council()
retired_keys = [read_private_key(directories[member_id] + "/keys/signing-0") for member_id in range(3)]
for _ in range(6):
    require_condition(request_pump_start().returncode == 0, "a request failed")
    time.sleep(1.1)
approvals = search_log("--action", "pump.start")
since, until, end_index = approvals[1]["time"], approvals[4]["time"], approvals[-1]["index"] + 1
rotate_member_keys(*range(4))
run_bulwark("council", "update", expected_code=0)
time.sleep(2)
run_audit("mirror", "--out", "mirror", expected_code=0)
records = split_records(read_bytes("mirror/active")) + [base64.b64decode(json.loads(read_text("mirror/mirror.json"))["tail"])]
seal_number = next(number for number, record in enumerate(records) if number and Frame(record).parent[32:64] != Frame(record).parent[64:96])
council_id = json.loads(read_text(ENVIRONMENT["BULWARK_COUNCIL"]))["council_id"]
url, expected_results = start_s3_mock(), run_commands()
require_condition(all(result.returncode == 0 and result.stdout for result in expected_results), f"an audit without the archive failed: {expected_results}")
variants = {"true frames": records}
if not IS_CONTROL:
    variants |= {change.__name__: forge_records(change) for change in (keep_frame, delay_times, change_resource, move_entries)}
    variants |= {"omitted frame": records[:1] + records[2:], "repeated frame": records[:2] + records[1:]}
for name, served_records in variants.items():
    last = Frame(served_records[-1]).last
    S3Handler.versions = {f"{council_id}/{get_height(last) + 1:012}-{get_log_size(last):012}-{get_time(last)}-{0:012}-{0:012}-0.segment": [b"".join(served_records)]}
    for result, expected in zip(run_commands("--archive", url), expected_results):
        is_correct = result.stdout == expected.stdout if result.returncode == 0 else served_records is not records
        check_condition(is_correct, f"{name}: {result.args[2]} exits {result.returncode} with {len(result.stdout.splitlines())} lines, stderr {result.stderr[:170]!r}")
exit_with_result()

#!/usr/bin/env python3
"""A mirror has one flipped bit. During its repair one faulty member serves headers that retired keys signed, once. Later runs of
`audit mirror` reach only honest members, and must repair the mirror. With CONTROL=1 the member serves the authentic frames."""
from faulty_member import *


def select_frames(first_height, last_height):
    """Changes the proposers in the last three frames of the first bulk read, and answers no other read."""
    global has_answered
    selected = [record for record in records if get_height(Frame(record).last) >= first_height and get_height(Frame(record).parent) < last_height]
    if has_answered or len(selected) < 20 or first_height > last_height / 2:
        return b""
    has_answered, parent = True, None
    for index in () if IS_CONTROL else (-3, -2, -1):
        frame = Frame(selected[index])
        frame.parse_payload()
        frame.parent, frame.proposers = parent or frame.parent, bytes((proposer + 1) % 4 for proposer in frame.proposers)
        parent = frame.last = frame.derive_last_header()
        frame.certify_last_header(retired_keys)
        selected[index] = frame.encode_record()
    return b"".join(selected)


start_history_council(45000)
retired_keys = [read_private_key(directories[member_id] + "/keys/signing-0") for member_id in range(3)]
rotate_member_keys(*range(4))
run_bulwark("council", "update", expected_code=0)
run_audit("mirror", "--out", "mirror", expected_code=0)
records, has_answered = split_records(read_bytes("mirror/active")), False
flip_bit("mirror/active", len(records[0]) + 1000)
site = start_faulty_member(select_frames)
print_result(run_audit("mirror", "--out", "mirror", "--site", site))
require_condition(has_answered, "the faulty member got no bulk read")
for member_id in range(3):
    result = run_audit("mirror", "--out", "mirror", "--member", member_id)
    check_condition(result.returncode == 0, f"audit mirror from honest member {member_id}, {format_result(result)}")
result = run_audit("replay", "--source", "mirror")
check_condition(result.returncode == 0, f"replay of the mirror, {format_result(result)}")
exit_with_result()

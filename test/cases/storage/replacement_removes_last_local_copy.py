#!/usr/bin/env python3
"""Every member has a retention, and a holder of an evicted segment is replaced. The archive and the other holder then lose that segment.
`doctor` must forbid the disposal of the old disk until the new member has its copy. The control damages nothing."""
from storage_helpers import *

create_history(2085000, 10)
start_archive(range(4))
name = os.path.basename(list_segment_files(0)[0])


def get_segment_path(member):
    return f"{directories[member]}/data/log/segments/{name}"


def list_holders():
    return [member for member in members if os.path.exists(get_segment_path(member))]


def get_removal_level():
    return next(finding["level"] for finding in run_json("doctor", key="admin-0")["findings"] if finding["check"] == "removal")


start_member(*range(4))
require_condition(wait_until(lambda: len(list_holders()) == 2, 300) and wait_until_ready(), f"the holders of {name} are {list_holders()} after 300 s, expected 2")
replaced_id, other_id = list_holders()
os.rename(shutil.copy(get_segment_path(other_id), "copy"), get_segment_path(other_id))  # The members' files share one inode.
site = next(member["site"] for member in run_json("status", key="admin-0")["members"] if member["id"] == replaced_id)
descriptor_path = generate_member("new", replaced_id, 4, site)
initialize_member("new")
proposal = run_json("governance", "put-members", descriptor_path, key="admin-0", expected_code=5)
run_bulwark("review", "--principal", "admin-0", "--id", proposal["id"], "--approve", "--yes", key="admin-1", expected_code=0)
time.sleep(10)
check_condition(get_removal_level() == "failure", "doctor fails while the new member is stopped, although the other three are a quorum")
stop_member(replaced_id)
if not IS_CONTROL:
    stop_member(other_id)
    os.remove(get_segment_path(other_id))
    fail_archive_reads(404, "NoSuchKey")
    start_member(other_id)
start_member("new")
check_condition(bool(wait_until(lambda: get_removal_level() == "ok", 40)) == IS_CONTROL, "without the old machine, the removal completes only in the control")
start_member(replaced_id)
check_condition(wait_until(lambda: get_removal_level() == "ok", 240), "the removal completes within 240 s of the old machine's start")
check_condition(os.path.exists(get_segment_path("new")), f"the new member has {name}")
exit_with_result()

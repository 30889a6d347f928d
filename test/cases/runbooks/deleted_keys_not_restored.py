#!/usr/bin/env python3
"""A running member must write back its keys in force, also if `member rotate` follows their deletion or keys/ itself is deleted.
The control deletes only the files, and rotates after they are restored."""
from runbooks_harness import *

start_test_council()
members[1].send_signal(signal.SIGSTOP)  # This keeps the 2 s key reload from running between the two commands.
for path in glob.glob(directories[1] + "/keys/*"):
    os.remove(path)
if not IS_CONTROL:
    run_bulwark("member", "rotate", "--dir", directories[1])
    shutil.rmtree(directories[2] + "/keys")
members[1].send_signal(signal.SIGCONT)
time.sleep(6)
if IS_CONTROL:
    rotate_keys(1)
print_status()
lost_ids = [member_id for member_id in (1, 2)
            if not re.search(r"^ok +keys", print_result(run_without_key("doctor", "--dir", directories[member_id])).stdout, re.MULTILINE)]
exit_with_bug_if(lost_ids, f"running members {lost_ids} have not written back their keys in force after 6 s, so a restart loses them")

#!/usr/bin/env python3
"""`council successor` must rebuild the state of a survivor that has the whole log and a damaged snapshot. The control has no damage."""
from runbooks_harness import *

create_history(4300000, 20)
if not IS_CONTROL:
    with open(directories[0] + "/data/snapshot", "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 100)[0] ^ 1]), 100)
descriptor_paths = [generate_member(f"new-{member_id}", member_id, 4 + member_id, f"site-{member_id}") for member_id in range(4)]
print_result(run_without_key("member", "inspect", "--dir", directories[0]))
result = print_result(run_without_key("council", "successor", "--force", "--name", "successor.example", "--from", directories[0], "--out", "successor", *descriptor_paths))
exit_with_bug_if(result.returncode != 0, "council successor --force refuses a survivor that has the whole log")

#!/usr/bin/env python3
"""An import must propose every row of a file, or refuse it. With a colon after the first header's name column, it takes
a later line for the header, and omits the rows above without a warning. In the control the headers have no colon."""
from storage_helpers import *

KEY = "ssh-ed25519 AAAAC3NzaC1lZDI1NTE5AAAAIPceZvFYPgfH8P4Wv+A6zSFbQO+zsN7qO+z348Sb6WSl"
start_test_council()
for text, expected in [
    (f"Resource:,Owner:\npump/a,east\npump/b,west\n\nprincipal,roles,public_key\nalice,engineer,{KEY}\n", 'put-resource "pump/a"'),
    (f"Principal:,Roles:,Public key:\nalice,engineer,{KEY}\n\nresource,owner\npump/a,east\n", 'put-principal "alice"'),
    ("Resource:,Owner:\npump/a,east\n\nsite,owner,resource\nnorth,east,pump/b\n", 'put-resource "pump/a"'),
    ("resource:text,kind\npump1,resource\npump2,tank\n", 'put-resource "pump1"'),
]:
    write_text("import.csv", re.sub(":(text)?", "", text) if IS_CONTROL else text)
    result = run_bulwark("governance", "import", "import.csv", "--dry-run", key="admin-0")
    check_condition(result.returncode == 1 or expected in result.stdout, f"expected exit 1 or {expected}; {format_result(result)}")
exit_with_result()

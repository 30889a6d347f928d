#!/usr/bin/env python3
"""Expected: an import refuses a row above its header. Actual: it drops one whose `public_key` cell has two keys on separate lines.
CONTROL=1 gives the row one key."""
from governance_helpers import *


def generate_public_key(name):
    subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-C", name, "-f", name], check=True)
    return read_text(name + ".pub").strip()


start_council()
key_cell = "\n".join(generate_public_key(f"ada-{index}") for index in range(1 if IS_CONTROL else 2))
HEADER, LAST_ROW = "principal,roles,public_key\r\n", f"zoe,engineer,{generate_public_key('zoe')}\r\n"
require_governance("import", write_text("first.csv", f'{HEADER}ada,engineer;admin,"{key_cell}"\r\n'))
result = run_bulwark("governance", "import", write_text("sorted.csv", f'ada,engineer,"{key_cell}"\r\n{HEADER}{LAST_ROW}'), key="admin-0")
check_result(result.returncode == 1 and "line 1" in result.stderr or '- role "admin"' in result.stdout,
             f"the import that removes the role admin from ada exits {result.returncode}: {(result.stdout + result.stderr)[-300:]!r}")
exit_with_result()

#!/usr/bin/env python3
"""A command that cannot start must leave the approval unused. CONTROL=1 uses forms that `exec` detects."""
from harness import *

import gzip

COMMANDS = {
    "env with an option after the interpreter": b"#!/usr/bin/env sh -e\ntouch ran\n",
    "env -S with a missing interpreter": b"#!/usr/bin/env -S missing-interpreter -e\ntouch ran\n",
    "a file that is still compressed": gzip.compress(b"#!/bin/sh\ntouch ran\n", mtime=0),
    "a Mach-O header": b"\xcf\xfa\xed\xfe\x0c\x00\x00\x01" + bytes(4096),
}
with open(BULWARK, "rb") as file:
    executable = bytearray(file.read())
executable[18:20] = (22).to_bytes(2, "little")  # e_machine = EM_S390
COMMANDS["an ELF file of another architecture"] = executable
if os.environ.get("CONTROL") == "1":
    COMMANDS = {"env with a missing interpreter": b"#!/usr/bin/env missing-interpreter\ntouch ran\n", "env -S": b"#!/usr/bin/env -S sh -e\ntouch ran\n"}
start_council()
for description, contents in COMMANDS.items():
    with open("command", "wb") as file:
        file.write(contents)
    os.chmod("command", 0o755)
    request_approval("--out", "approval.cert", expected_code=0)
    arguments = ("exec", "--action", "pump.start", "--resource", "pump/east/0001", "approval.cert", "--")
    result = run_bulwark(*arguments, "./command", key="device-0")
    if has_run := os.path.exists("ran"):
        os.remove("ran")
    is_unused = run_bulwark(*arguments, "true", key="device-0").returncode == 0
    check_condition(has_run or is_unused, f"{description}: ran {has_run}, unused {is_unused}, exit code {result.returncode}, {result.stderr.strip()!r}")
if failures:
    print(f"BUG: exec used {len(failures)} approvals for commands that cannot start")
sys.exit(1 if failures else 0)

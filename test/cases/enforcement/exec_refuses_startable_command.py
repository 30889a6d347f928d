#!/usr/bin/env python3
"""`exec` must run every command that the system can start. CONTROL=1 sets PATH, and keeps the binary's section headers."""
from harness import *

import struct

IS_CONTROL = os.environ.get("CONTROL") == "1"
ELF64_SECTION_TABLE_FIELD_OFFSET = 0x28


def check_command(name, contents, has_path):
    path = os.path.abspath(name)
    with open(path, "wb") as file:
        file.write(contents)
    os.chmod(path, 0o755)
    environment = {key: value for key, value in get_environment("device-0").items() if has_path or key != "PATH"}
    if subprocess.run([path], env=environment, timeout=60).returncode != 0:
        print(f"SETUP ERROR: {name} fails without `exec`")
        sys.exit(2)
    request_approval("--out", "approval.cert", expected_code=0)
    result = subprocess.run([BULWARK, "exec", "--action", "pump.start", "--resource", "pump/east/0001", "approval.cert", "--", path],
                            env=environment, capture_output=True, text=True, timeout=60)
    check_condition(result.returncode == 0, f"`exec` of {name} exits {result.returncode}, expected 0: {result.stderr.strip()}")


start_council()
check_command("script-without-path", b"#!/usr/bin/env sh\nexit 0\n", has_path=IS_CONTROL)
with open("/bin/true", "rb") as binary_file:
    binary = binary_file.read()
section_table_offset, = struct.unpack_from("=Q", binary, ELF64_SECTION_TABLE_FIELD_OFFSET)
check_command("binary-without-section-headers", binary if IS_CONTROL else binary[:section_table_offset], has_path=True)
sys.exit(1 if failures else 0)

#!/usr/bin/env python3
"""After 15 s of dropped packets, a client's calls wait for TCP's retransmission timeout.

Usage: client_waits_for_tcp_retransmission.py BINARY_DIRECTORY [--control]
Needs root, `ip` and `unshare`. The control stops the quorum for as long, and drops no packet of a client.
"""
import os
import pathlib
import re
import subprocess
import sys
import tempfile

CHECKOUT = pathlib.Path(__file__).resolve().parents[3]


def run_case(binary_directory: str, is_control: bool) -> int:
    fault = "split-quorum:15s" if is_control else "noclients-all:15s"
    with tempfile.TemporaryDirectory() as work_directory:
        program = work_directory + "/history"
        if subprocess.run([CHECKOUT / "test/cases/promises/tool/build.sh", CHECKOUT, program]).returncode:
            return 2
        flags = "-base-port 8500 -members 7 -rate 20 -flow-rate 0 -read-rate 10 -rounds 1 -settle 16s -check-log=false".split()
        output = subprocess.run([program, "-binaries", binary_directory, "-output", work_directory + "/output", "-faults", fault, *flags],
                                stdout=subprocess.PIPE, text=True).stdout
    print(output)
    if re.search(r"^VIOLATION .* waits at most 5 s", output, re.MULTILINE):
        return 1
    return 0 if output.endswith("PASS\n") else 2


if __name__ == "__main__":
    directories = [argument for argument in sys.argv[1:] if argument != "--control"]
    sys.exit(run_case(directories[0], "--control" in sys.argv or "CONTROL" in os.environ) if directories else 2)

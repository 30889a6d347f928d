#!/usr/bin/env python3
"""31 members are split 20 to 11 for 10 s, while five gateways submit about 7,500 requests. All are correct, so the council must
then settle on a leader. It needs what ../promises/tool needs, and 8 cores. CONTROL=1 has the split without a backlog."""
from gateway_helpers import *

require_condition(subprocess.run([CASE_DIRECTORY + "/../promises/tool/build.sh", START_DIRECTORY, "history"]).returncode == 0, "build.sh failed")
load = ["-rate", "10", "-flow-rate", "1", "-burst-size", "0"] if IS_CONTROL else ["-rate", "150", "-flow-rate", "12", "-burst-size", "1200"]
for output_directory in ("first", "second", "third"):
    output = subprocess.run(["./history", "-binaries", BINARY_DIRECTORY, "-output", output_directory, "-base-port", str(BASE_PORT), "-members", "31", *load,
                             "-audit-interval", "10s", "-check-log=false", "-rounds", "1", "-faults", "split-quorum+burst:10s"], capture_output=True, text=True).stdout
    require_condition("ROUND" in output, f"the run has no result: {output[-1000:]}")
    print(*(line for line in output.splitlines() if line.startswith("ROUND")))
    view_count = read_text(output_directory + "/m01-slot1.log").count('"entered view"')
    check_promise(view_count <= 5, f"member 1 entered {view_count} views, expected at most 5")
    if failures or IS_CONTROL:
        break
exit_with_result()

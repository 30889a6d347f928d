#!/usr/bin/env python3
"""`council update` must renew the pin of a guard of release 263f522, from PREVIOUS_RELEASE_DIRECTORY. CONTROL=1 runs that release's `council update`."""
from harness import *

PREVIOUS_PROGRAM = os.path.join(os.environ.get("PREVIOUS_RELEASE_DIRECTORY", BINARY_DIRECTORY + "/263f522"), "bulwark")
MAX_PIN_AGE_SECONDS = 8
if not os.access(PREVIOUS_PROGRAM, os.X_OK):
    print(f"SETUP ERROR: {PREVIOUS_PROGRAM} is missing; set PREVIOUS_RELEASE_DIRECTORY")
    sys.exit(2)

start_council()
shutil.copy(COUNCIL_DIRECTORY + "/council.json", "device.json")
request_approval("--out", "approval.cert", expected_code=0)
time.sleep(MAX_PIN_AGE_SECONDS + 1)
environment = get_environment("device-0", BULWARK_COUNCIL="device.json")
update_program = PREVIOUS_PROGRAM if os.environ.get("CONTROL") == "1" else BULWARK
update = subprocess.run([update_program, "council", "update"], env=environment, capture_output=True, text=True, timeout=60)
if update.returncode != 0:
    print(f"SETUP ERROR: `council update` exited {update.returncode}: {update.stderr}")
    sys.exit(2)
result = subprocess.run([PREVIOUS_PROGRAM, "exec", "--max-pin-age", f"{MAX_PIN_AGE_SECONDS}s", "--action", "pump.start", "--resource", "pump/east/0001",
                         "approval.cert", "--", "true"], env=environment, capture_output=True, text=True, timeout=60)
check_condition(result.returncode == 0, f"after `council update`, the previous release's `exec` exits {result.returncode}, expected 0: {result.stderr.strip()}")
sys.exit(1 if failures else 0)

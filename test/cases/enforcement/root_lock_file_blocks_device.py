#!/usr/bin/env python3
"""A device that is given its directory after root has run `council update` there must be able to renew council.json. Needs root. CONTROL=1 changes the owner first."""
from harness import *

DEVICE_USER_ID = 65534
if os.geteuid() != 0:
    print("SETUP ERROR: a second user ID needs root")
    sys.exit(2)

start_council()
os.chmod(WORK_DIRECTORY, 0o711)
os.mkdir("device")
os.chmod("device", 0o755)
os.chmod(shutil.copy(COUNCIL_DIRECTORY + "/council.json", "device"), 0o644)
os.chmod(shutil.copy(BULWARK, "bulwark"), 0o755)
if os.environ.get("CONTROL") == "1":
    os.chown("device", DEVICE_USER_ID, DEVICE_USER_ID)
run_bulwark("council", "update", "--council", "device/council.json", expected_code=0)
os.chown("device", DEVICE_USER_ID, DEVICE_USER_ID)
result = subprocess.run(["./bulwark", "council", "update", "--council", "device/council.json"], env={},
                        user=DEVICE_USER_ID, group=DEVICE_USER_ID, extra_groups=[], capture_output=True, text=True, timeout=60)
check_condition(result.returncode == 0, f"the device's `council update` exits {result.returncode}, expected 0: {result.stderr.strip()}")
sys.exit(1 if failures else 0)

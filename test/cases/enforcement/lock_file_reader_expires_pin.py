#!/usr/bin/env python3
"""A user without write access to a device's directory must not keep it from renewing council.json. Needs root. CONTROL=1 takes no lock."""
from http_mocks import *

UNPRIVILEGED_ID, MAX_PIN_AGE_SECONDS = 65534, 8
PUMP = ("--action", "pump.start", "--resource", "pump/east/0001")
if os.geteuid() != 0:
    print("SETUP ERROR: a second user ID needs root")
    sys.exit(2)

start_council()
os.chmod(WORK_DIRECTORY, 0o711)
os.mkdir("device")
os.chmod("device", 0o755)  # like /etc/bulwark: writable only by root
shutil.copy(COUNCIL_DIRECTORY + "/council.json", "device")
DEVICE_OPTIONS = ("--council", "device/council.json")
run_bulwark("council", "update", *DEVICE_OPTIONS, expected_code=0)
if os.environ.get("CONTROL") != "1":
    script = "import fcntl, time; file = open('device/council.json.lock'); fcntl.flock(file, fcntl.LOCK_SH); print('locked', flush=True); time.sleep(60)"
    processes.append(subprocess.Popen(["/usr/bin/python3", "-c", script], user=UNPRIVILEGED_ID, group=UNPRIVILEGED_ID, extra_groups=[], stdout=subprocess.PIPE, text=True))
    print("the unprivileged user:", processes[-1].stdout.readline().strip() or "cannot lock the file")

deadline = time.time() + 1.5 * MAX_PIN_AGE_SECONDS
while True:
    request_approval("--out", "approval.cert", expected_code=0)
    result = run_bulwark("exec", *DEVICE_OPTIONS, "--max-pin-age", f"{MAX_PIN_AGE_SECONDS}s", *PUMP, "approval.cert", "--", "true", key="device-0")
    if result.returncode != 0 or time.time() > deadline:
        break
    time.sleep(0.5)
check_condition(result.returncode == 0, f"`exec` exits {result.returncode}, expected 0: {result.stderr.strip()}")
result = run_bulwark("council", "update", *DEVICE_OPTIONS)
check_condition(result.returncode == 0, f"`council update` exits {result.returncode}, expected 0: {result.stderr.strip()}")
sys.exit(1 if failures else 0)

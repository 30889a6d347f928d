#!/usr/bin/env python3
"""One signal to the process group of `exec` must reach its command once. CONTROL=1 signals only `exec`."""
from harness import *

# The handler restores the default action, so that a second signal aborts the cleanup, as `bulwark` itself does.
COMMAND = """
import os, signal, sys, time
def run_cleanup(number, _):
    signal.signal(number, signal.SIG_DFL)
    os.write(1, b"cleanup started\\n")
    time.sleep(1)
    os.write(1, b"cleanup finished\\n")
    os._exit(0)
signal.signal(int(sys.argv[1]), run_cleanup)
os.write(1, b"ready\\n")
for _ in range(400):
    time.sleep(0.05)
"""
send_signal = os.kill if os.environ.get("CONTROL") == "1" else os.killpg
# The kernel merges two pending signals. SIGSTOP makes `exec` the slower process every time; NO_PAUSE=1 leaves the order to the scheduler.
is_paused = not os.environ.get("NO_PAUSE")
start_council()
for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP) * int(os.environ.get("REPEAT_COUNT", 1)):
    run_bulwark("request", "--action", "pump.start", "--resource", "pump/east/0001", "--out", "approval.cert", expected_code=0)
    process = subprocess.Popen([BULWARK, "exec", "--action", "pump.start", "--resource", "pump/east/0001", "approval.cert", "--",
                                sys.executable, "-c", COMMAND, str(int(number))], env=get_environment("device-0"), stdin=subprocess.DEVNULL,
                               stdout=subprocess.PIPE, text=True, start_new_session=True, preexec_fn=lambda: signal.signal(number, signal.SIG_DFL))
    processes.append(process)
    if process.stdout.readline() != "ready\n":
        print("SETUP ERROR: the command did not start")
        sys.exit(2)
    if is_paused:
        process.send_signal(signal.SIGSTOP)
    send_signal(process.pid, number)
    time.sleep(0.5)
    process.send_signal(signal.SIGCONT)
    output, exit_code = process.stdout.read(), process.wait()
    check_condition("cleanup finished" in output, f"one {number.name}: exit code {exit_code}, output {output!r}")
if failures:
    print(f"BUG: in {len(failures)} runs the command got one signal twice, and the second ended its cleanup")
sys.exit(1 if failures else 0)

#!/usr/bin/env python3
"""A command that its caller starts with SIGINT ignored must survive Ctrl-C under `exec` too. CONTROL=1 sends SIGHUP, which is also ignored."""
from http_mocks import *

SIGNAL = signal.SIGHUP if os.environ.get("CONTROL") == "1" else signal.SIGINT
COMMAND = "sh -c 'touch started; sleep 2; touch finished'"


def run_with_signal(command_line):
    """Returns whether command_line finishes although its process group gets SIGNAL."""
    for path in ("started", "finished"):
        if os.path.exists(path):
            os.remove(path)
    shell = subprocess.Popen(["/bin/sh", "-c", f"trap '' HUP INT; {command_line}"], env=get_environment("device-0"), start_new_session=True)
    processes.append(shell)
    if not wait_until(lambda: os.path.exists("started")):
        print("SETUP ERROR: the command did not start within 30 s")
        sys.exit(2)
    os.killpg(shell.pid, SIGNAL)
    print(f"exit code {shell.wait(20)}")
    return os.path.exists("finished")


start_council()
if not run_with_signal(COMMAND):
    print(f"SETUP ERROR: {SIGNAL.name} ends the command without `exec`")
    sys.exit(2)
request_id = request_approval("--out", "approval.cert", expected_code=0)["id"]
has_finished = run_with_signal(f"{BULWARK} exec --action pump.start --resource pump/east/0001 approval.cert -- {COMMAND}")
check_condition(has_finished, f"the command finishes after an ignored {SIGNAL.name}; the approval is {get_use(request_id)}")
sys.exit(1 if failures else 0)

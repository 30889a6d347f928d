#!/usr/bin/env python3
"""`notifier.stopped` must name the notifier's principal, also if it started during an outage. CONTROL=1 leaves the outage out."""
from http_mocks import *

OUTAGE_SECONDS = 6


def signal_members(signal_number):
    for member in members.values():
        member.send_signal(signal_number)


def wait_for_message(server, event_type):
    def list_matches():
        return [message for message in list_delivered_messages(server) if message["type"] == event_type]
    if not wait_until(list_matches):
        print(f"SETUP ERROR: no {event_type} after 30 s:", read_text("notify.log"))
        sys.exit(2)
    return list_matches()[0]


start_council()
server = start_server()
shutil.copy(COUNCIL_DIRECTORY + "/keys/auditor-0", "notifier.key")
if os.environ.get("CONTROL") != "1":
    signal_members(signal.SIGSTOP)
    threading.Timer(OUTAGE_SECONDS, signal_members, [signal.SIGCONT]).start()
start_notifier(key="./notifier.key")
request_review()
wait_for_message(server, "review.waiting")
run_bulwark("governance", "suspend", "auditor-0", key="admin-0", expected_code=0)
principal = wait_for_message(server, "notifier.stopped")["data"]["principal"]
check_condition(principal == "auditor-0", f"notifier.stopped has the principal {principal!r}, expected 'auditor-0'")
sys.exit(1 if failures else 0)

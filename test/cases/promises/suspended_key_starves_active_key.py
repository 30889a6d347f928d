#!/usr/bin/env python3
"""eng-0000 has two keys, and the stolen one is suspended. Its holder sends each member 19 large requests a second, which can only be denied. Links take 15 ms.
Requests signed by the active key must still be approved within 3 s. They time out. With CONTROL=1 the suspended key is that of eng-0001, at the same rate."""
from concurrent.futures import ThreadPoolExecutor

from promises_helpers import *

STOLEN_PRINCIPAL = "eng-0001" if IS_CONTROL else "eng-0000"
REQUEST_RATE = float(os.environ.get("REQUEST_RATE", 19))
MEMBER_COUNT = int(os.environ.get("MEMBER_COUNT", 4))
LINK_DELAY_MS = int(os.environ.get("LINK_DELAY_MS", 15))


def submit_with_stolen_key(member_id):
    """The ID is two minutes old, and a leader serves one principal's requests in the order of their IDs."""
    request_id = int((time.time() - 120) * 1000).to_bytes(6, "big") + b"\x70\x00\x80" + os.urandom(7)
    request = sign_with_other_key(template[:2] + request_id + template[18:], stolen_key)
    response = call_method(member_id, "Submit", {"request": base64.b64encode(request).decode()})
    outcomes.append(response.get("summary", {}).get("reason") or response.get("code"))


def generate_load():
    with ThreadPoolExecutor(200) as executor:
        for _ in range(int(30 * REQUEST_RATE)):
            if is_finished.wait(1 / REQUEST_RATE):
                return
            for member_id in range(MEMBER_COUNT):
                executor.submit(submit_with_stolen_key, member_id)


create_proxied_council(MEMBER_COUNT)
inbound_delays.update({member_id: LINK_DELAY_MS / 1000 for member_id in range(MEMBER_COUNT)})
start_members(range(MEMBER_COUNT))
run_bulwark("keygen", "second", "--no-passphrase", expected_code=0)
apply_governance("add-keys", "eng-0000", "--public-key", "second.pub")
stolen_key = load_private_key(f"{COUNCIL_DIRECTORY}/keys/{STOLEN_PRINCIPAL}")
write_text("fleet.txt", "".join(f"pump/east/{os.urandom(16).hex()}\n" for _ in range(1600)))
template = base64.b64decode(json.loads(run_bulwark("sign", "request", "--action", "pump.start", "--resources-file", "fleet.txt", key=STOLEN_PRINCIPAL, expected_code=0).stdout)["request"])
run_bulwark("governance", "suspend", STOLEN_PRINCIPAL, "--public-key", f"{COUNCIL_DIRECTORY}/keys/{STOLEN_PRINCIPAL}.pub", key="admin-0", expected_code=0)
request_approval("--as", "eng-0000", key="./second", expected_code=0)
outcomes, is_finished = [], threading.Event()
start_thread(generate_load)
time.sleep(3)
for _ in range(3):
    started_at = time.monotonic()
    result = run_bulwark("request", "--as", "eng-0000", "--action", "pump.start", "--resource", "pump/east/0001", "--timeout", os.environ.get("TIMEOUT", "3s"), key="./second")
    check_promise(result.returncode == 0, f"a request signed by the active key exits {result.returncode} after {time.monotonic() - started_at:.1f} s, expected 0: {result.stderr.partition(chr(10))[0]}")
is_finished.set()
print("Outcomes for the suspended key:", {outcome: outcomes.count(outcome) for outcome in set(outcomes)})
exit_with_result()

#!/usr/bin/env python3
"""`remove-members --force` shrinks 13 members to 4. Those four, which are f of the 13, are killed between the check of `review` and its submission, and restart
after the change. The council must decide again. CONTROL=1 kills only three of the four."""
import os, sys

sys.path.append(os.path.dirname(os.path.abspath(__file__)) + "/../promises")
from promises_helpers import *

MEMBER_COUNT, STAYING_COUNT = int(os.environ.get("MEMBER_COUNT", 13)), int(os.environ.get("STAYING_COUNT", 4))
removed_ids, staying_ids = range(MEMBER_COUNT - STAYING_COUNT), range(MEMBER_COUNT - STAYING_COUNT, MEMBER_COUNT)
killed_ids, approvals = staying_ids[1:] if IS_CONTROL else staying_ids, []


def encode_string(data):
    return struct.pack(">I", len(data)) + data


def apply_fault():
    for member_id in killed_ids:
        members[member_id].kill()
        members[member_id].wait()
    approvals.append(request_approval())


def serve_agent(connection, key):
    """An ssh-agent with one key. It calls apply_fault before it signs the review, as if the fault came during a confirmation prompt."""
    stream, key_type = connection.makefile("rwb"), encode_string(b"ssh-ed25519")
    public_key = encode_string(key_type + encode_string(key.public_key().public_bytes_raw()))
    while header := stream.read(4):
        message = stream.read(struct.unpack(">I", header)[0])
        response = b"\x0c\0\0\0\x01" + public_key + encode_string(b"admin-1")
        if message[0] == 13:
            data = message[1 + len(public_key) + 4:-4]
            if data.startswith(b"bulwark/request/"):
                apply_fault()
            response = b"\x0e" + encode_string(key_type + encode_string(key.sign(data)))
        stream.write(encode_string(response))
        stream.flush()


def accept_agent_connections(listener, key):
    while True:
        start_thread(serve_agent, listener.accept()[0], key)


run_bulwark("init", "--dir", COUNCIL_DIRECTORY, "--members", MEMBER_COUNT, "--base-port", BASE_PORT, expected_code=0)
start_members(range(MEMBER_COUNT), GOMAXPROCS="2")
proposal = run_json("governance", "remove-members", *removed_ids, "--force", key="admin-0", expected_code=5)
reviewer_key, agent_listener = load_private_key(COUNCIL_DIRECTORY + "/keys/admin-1"), socket.socket(socket.AF_UNIX)
agent_listener.bind("agent.sock")
agent_listener.listen()
start_thread(accept_agent_connections, agent_listener, reviewer_key)
write_text("admin-1.pub", reviewer_key.public_key().public_bytes(serialization.Encoding.OpenSSH, serialization.PublicFormat.OpenSSH).decode() + " admin-1\n")
review = run_bulwark("review", "--principal", "admin-0", "--id", proposal["id"], "--approve", "--force", "--yes", "--timeout", "5s", key="./admin-1.pub", SSH_AUTH_SOCK="agent.sock")
print(f"review exits {review.returncode}:", review.stdout, review.stderr.splitlines()[-1])
require_condition(approvals and approvals[0].get("outcome") == "approved", f"the request during the fault gave {approvals}, expected an approval")
time.sleep(1)
for member_id in killed_ids:
    members[member_id] = start_bulwark(f"member-{member_id}.log", "member", "run", "--dir", get_member_directory(member_id), GOMAXPROCS="2")

result = run_bulwark("request", "--action", "pump.start", "--resource", "pump/east/0001", "--timeout", "30s")
check_promise(result.returncode == 0, f"with every member running, `request` exits {result.returncode} within 30 s, expected 0. {result.stderr}")
result = run_bulwark("get", "--id", approvals[0]["id"], "--timeout", "5s")
check_promise(result.returncode == 0, f"`get` of the approval that was certified during the fault exits {result.returncode}, expected 0. {result.stderr}")
if failures:
    print(run_bulwark("status", key="admin-0").stdout, read_text(f"member-{staying_ids[-1]}.log")[-1200:])
exit_with_result()

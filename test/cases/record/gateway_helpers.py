"""Drives gateway.go. It needs `go`, and the project's root as the working directory."""
import os, sys

from cryptography.hazmat.primitives.asymmetric import ed25519

CASE_DIRECTORY = os.path.dirname(os.path.abspath(__file__))
sys.path.append(CASE_DIRECTORY + "/../promises")
from promises_helpers import *

MEMBER_COUNT = int(os.environ.get("MEMBER_COUNT", 31))


def start_full_council():
    require_condition(subprocess.run(["go", "build", "-o", WORK_DIRECTORY + "/gateway", CASE_DIRECTORY + "/gateway.go"], cwd=START_DIRECTORY).returncode == 0, "go build failed")
    policy = write_text("genesis.cedar", '@id("pump") permit (principal in Role::"engineer", action == Action::"pump.start", resource);')
    run_bulwark("init", "--dir", COUNCIL_DIRECTORY, "--members", MEMBER_COUNT, "--base-port", BASE_PORT, "--policy", policy, expected_code=0)
    start_members(range(MEMBER_COUNT), GOMAXPROCS="2")


def register_engineers(count):
    names, rows = [f"user-{index}" for index in range(count)], "principal,roles,public_key\n"
    for name in names:
        key = ed25519.Ed25519PrivateKey.generate()
        private_bytes = key.private_bytes(serialization.Encoding.PEM, serialization.PrivateFormat.OpenSSH, serialization.NoEncryption())
        os.chmod(write_text(f"{COUNCIL_DIRECTORY}/keys/{name}", private_bytes.decode()), 0o600)
        rows += f"{name},engineer,{key.public_key().public_bytes(serialization.Encoding.OpenSSH, serialization.PublicFormat.OpenSSH).decode()}\n"
    apply_governance("import", write_text("engineers.csv", rows))
    return names


def signal_members(member_ids, signal_number):
    for member_id in member_ids:
        members[member_id].send_signal(signal_number)


class Gateway:
    def __init__(self):
        self.process = subprocess.Popen([WORK_DIRECTORY + "/gateway", COUNCIL_DIRECTORY], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        processes.append(self.process)
        self.start_calls("warm-up", ["eng-0000"], 20, interval=0.02)
        require_condition(wait_until(lambda: self.get_statistics()["warm-up"]["outcomes"] == {"approved": 20}), "the first 20 calls were not approved")

    def start_calls(self, name, principals, count, timeout=600, **fields):
        print(json.dumps({"name": name, "principals": principals, "count": count, "timeout": timeout, **fields}), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def get_statistics(self):
        return self.start_calls("", [], 0)

    def wait_for_calls(self, name, timeout):
        """Prints the progress every 5 s, and returns the statistics of the group name."""
        started_at, is_finished = time.time(), False
        while not is_finished and time.time() < started_at + timeout:
            is_finished = wait_until(lambda: self.get_statistics()[name]["open_count"] == 0, 5)
            print(f"after {time.time() - started_at:.0f} s:", {key: value for key, value in self.get_statistics().items() if key != "warm-up"}, flush=True)
        return self.get_statistics()[name]

"""Runs `proxy`, `exec`, `redeem --id`, `revoke` and `notify` under member faults and key rotations, and checks their answers against the log.

Usage: PYTHONPATH=test/cases/commands BASE_PORT=P [SEED=1] [DURATION=120] [MEMBERS=4] [FAULTS=kill,rotate] python3 connector_load.py bin"""
from stress_harness import *

MEMBER_COUNT, DURATION = int(os.environ.get("MEMBERS", 4)), int(os.environ.get("DURATION", 120))
FAULTS = os.environ.get("FAULTS", "kill,term,pause,kill_all,pause_quorum,rotate,rotate_all,kill_notifier").split(",")
UPSTREAM_PORT, WEBHOOK_PORT, PROXY_PORTS = BASE_PORT + 90, BASE_PORT + 91, [BASE_PORT + 92, BASE_PORT + 93]
generator = random.Random(int(os.environ.get("SEED", 1)))
actions, answers, events, expected_events, is_stopping = [], [], [], set(), threading.Event()


def handle_upstream(handler, body):
    actions.append((handler.headers["Bulwark-Id"], "treatment/" + handler.path.split("/")[2]))
    return 200, {}


def handle_webhook(handler, body):
    if random.random() < 0.1:
        return random.choice([None, (500, {})])
    events.append(json.loads(body))
    return 200, {}


def use_resource(request_id, path, unit):
    resource, kind = f"treatment/{unit}", random.choices(["proxy", "exec", "redeem", "revoke"], [30, 2, 1, 1])[0]
    if kind == "proxy":
        code, text = call_proxy(random.choice(PROXY_PORTS), f"/dose/{unit}", path, body='{"dose": 1}')
    else:
        arguments = {"exec": ["--action", "chlorine.dose", path, "--", "echo", "executed"], "revoke": [path],
                     "redeem": [path, "--id", run_bulwark("new-id").stdout.strip()]}[kind]
        result = run_bulwark(kind, "--resource", resource, *arguments, key="eng-0000" if kind == "revoke" else "device-0")
        code, text = result.returncode, result.stderr
        if kind == "exec" and "executed" in result.stdout:
            actions.append((request_id, resource))
        if kind == "redeem" and code == 0:
            retry = run_bulwark(kind, "--resource", resource, *arguments, key="device-0")
            code, text = retry.returncode, "retry: " + retry.stderr
    answers.append((kind, request_id, resource, code, text))


def run_uses():
    path = f"{threading.get_ident()}.cert"
    while not is_stopping.is_set():
        is_fleet = random.random() < 0.3
        target = ["--resources-file", "fleet.txt"] if is_fleet else ["--resource", "treatment/0"]
        result = run_bulwark("request", "--action", "chlorine.dose", *target, "--context", "dose=1", "--out", path, "--json")
        answers.append(("request", None, None, result.returncode, result.stderr))
        for unit in range(0 if result.returncode else 40 if is_fleet else 1):
            use_resource(json.loads(result.stdout)["id"], path, unit)


def run_reviews():
    while not is_stopping.wait(0.2):
        decision = run_json("request", "--action", "firmware.push", "--resource", "rtu/1", key="eng-0001")
        if decision.get("outcome") == "pending":
            expected_events.add(("review.waiting", decision["id"]))
            result = run_bulwark("review", "--principal", "eng-0001", "--id", decision["id"], "--approve", "--yes", key="manager-0")
            answers.append(("review", None, None, result.returncode, result.stderr[-300:]))
            if result.returncode == 0:
                expected_events.add(("review.decided", decision["id"]))


def start_notifier():
    return start_bulwark("notify.log", "notify", "--webhook", f"http://127.0.0.1:{WEBHOOK_PORT}/", "--cursor", "cursor", key="auditor-0")


run_bulwark("init", "--dir", COUNCIL_DIRECTORY, "--members", MEMBER_COUNT, "--base-port", BASE_PORT, "--policy", write_text("genesis.cedar", POLICY), expected_code=0)
start_members(range(MEMBER_COUNT))
write_text("fleet.txt", "".join(f"treatment/{unit}\n" for unit in range(40)))
start_http_server(UPSTREAM_PORT, handle_upstream)
start_http_server(WEBHOOK_PORT, handle_webhook)
proxies, notifier = [start_proxy(port, UPSTREAM_PORT) for port in PROXY_PORTS], start_notifier()
wait_until(lambda: "Posting" in read_text("notify.log") and all("Listening" in read_text(f"proxy-{port}.log") for port in PROXY_PORTS))
threads, deadline, fault_counts = start_threads(run_uses, 8) + start_threads(run_reviews), time.time() + DURATION, collections.Counter()
while time.time() < deadline:
    time.sleep(generator.uniform(1, 3))
    fault, member_ids = generator.choice(FAULTS), generator.sample(range(MEMBER_COUNT), MEMBER_COUNT)
    fault_counts[fault] += 1
    if notifier.poll() is not None:
        check_condition(False, "notify exited: " + read_text("notify.log")[-600:])
    if fault == "kill_notifier" or notifier.poll() is not None:
        notifier.kill()
        notifier.wait()
        notifier = start_notifier()
    elif fault.startswith("rotate"):
        rotate_member_keys(member_ids if fault == "rotate_all" else member_ids[:1])
    else:
        count = {"kill_all": MEMBER_COUNT, "pause_quorum": MEMBER_COUNT // 2}.get(fault, (MEMBER_COUNT - 1) // 3)
        inject_member_fault(member_ids[:count], fault.split("_")[0], generator.uniform(0.2, 4))
    wait_until_ready()
is_stopping.set()
for thread in threads:
    thread.join()

accepted = collections.defaultdict(list)
for entry in search_log():
    request = entry.get("request", {})
    if request.get("kind") in ("redeem", "revoke") and entry["decision"]["outcome"] == "accepted":
        accepted[request["target"]["id"], request.get("resource", "treatment/0")].append(request["kind"])
print(dict(fault_counts), dict(collections.Counter((answer[0], answer[3]) for answer in answers)))
check_condition(len(actions) == len(set(actions)), f"none of {len(actions)} actions ran twice")
check_condition(all(accepted[action] == ["redeem"] for action in actions), "each action has exactly one accepted redemption")
for kind, request_id, resource, code, text in answers:
    uses = accepted[request_id, resource]
    if code not in (0, 200, 4, 503) or request_id and code in (0, 200) and uses != ["revoke" if kind == "revoke" else "redeem"]:
        check_condition(False, f"first use by {kind}: code {code}, logged uses {uses}: {text[:400]}")
    elif code in (4, 503):
        print(f"unknown outcome of {kind}: logged uses {uses}: {text[:300]!r}")
check_condition(wait_until(lambda: expected_events <= {(event["type"], event["data"].get("id")) for event in events}, 60), f"{len(expected_events)} events arrived")
indexes = list(dict.fromkeys(event["data"]["index"] for event in events))
check_condition(indexes == sorted(indexes), "first deliveries are in log order")
exit_with_result()

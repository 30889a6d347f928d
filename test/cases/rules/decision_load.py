"""Random requests, reviews, uses and governance, with kills and lost disks. An independent model of docs/policy.md checks each logged decision,
the commands' answers, the commands that exec ran, and the notifier's events.

    PYTHONPATH=test/cases/commands SEED=1 DURATION=120 python3 test/cases/rules/decision_load.py bin
"""
import collections, itertools, os, random, sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "governance"))
from governance_helpers import *

SEED, DURATION = int(os.environ.get("SEED", 1)), int(os.environ.get("DURATION", 120))
SECOND = 1_000_000
USERS = ["eng-0000", "eng-0001", "eng-0002", "manager-0", "responder-0"]
RESOURCES = [f"rtu/{site}/{number}" for site in "abc" for number in range(4)]
PARENTS = ["rtu/a", "rtu/b", "rtu/c"]
VALIDITY_SECONDS = {"push": 20, "lease.acquire": 4, "lease.break": 20, "freeze.start": 4, "freeze.end": 20}
POLICY = '''// %(count)d
@id("push") @reviewers("%(count)d engineer") @review_period("40s") @validity("20s") @quota("4 per 6s by parent")
permit (principal in Role::"engineer", action == Action::"push", resource);
@id("critical") @reviewers("1 manager") permit (principal in Role::"engineer", action == Action::"push", resource) when { resource has critical && resource.critical };
@id("emergency") @break_glass("true") permit (principal in Role::"responder", action == Action::"push", resource);
@id("frozen") forbid (principal, action == Action::"push", resource) when { resource.frozen } unless { Request::"current".break_glass };
@id("excluded") forbid (principal, action == Action::"approval.review", resource in Resource::"rtu/a") when { principal has excluded };
@id("acquire") @lease("acquire") @validity("4s") permit (principal, action == Action::"lease.acquire", resource);
@id("break") @lease("break") @validity("20s") permit (principal, action == Action::"lease.break", resource);
@id("start") @freeze("start") @validity("4s") permit (principal, action == Action::"freeze.start", resource);
@id("end") @freeze("end") @validity("20s") permit (principal, action == Action::"freeze.end", resource);
@id("redeem") permit (principal in Role::"device", action == Action::"approval.redeem", resource);'''


def list_resources(request):
    return request.get("resources") or [request["resource"]]


def list_lineage(resource):
    return ["/".join(resource.split("/")[:length]) for length in range(resource.count("/") + 1, 0, -1)]


class Model:
    def __init__(self):
        self.principals, self.attributes, self.suspended, self.leases, self.freezes = {}, {}, set(), {}, {}
        self.quotas, self.pending, self.approvals, self.time = collections.defaultdict(list), {}, {}, 0

    def apply_changes(self, changes):
        for change in changes:
            match change["kind"]:
                case "set-policy": self.reviewer_count = int(change["policy"].split()[1])
                case "put-principal": self.principals[change["name"]] = change
                case "put-resource": self.attributes[change["name"]] = change.get("attributes", {})
                case "delete-resource": del self.attributes[change["name"]]
                case "suspend": self.suspended.add(change["name"])
                case "resume": self.suspended.discard(change["name"])

    def has_role(self, name, role):
        return role in self.principals[name].get("roles", [])

    def evaluate_policy(self, request):
        """Returns the reason to deny request or None, and a role for each required reviewer."""
        reason, roles, is_engineer = None, [], self.has_role(request["principal"], "engineer")
        if request["action"] != "push":
            return reason, roles
        for resource in list_resources(request):
            critical = next((self.attributes[name] for name in list_lineage(resource) if name in self.attributes), {}).get("critical", False)
            if is_engineer:
                roles = ["engineer"] * self.reviewer_count + ["manager"] * (critical is True or "manager" in roles)
            if is_engineer and not isinstance(critical, bool):
                reason = reason or "policy_error"
            elif request.get("break_glass"):
                reason = reason or (None if self.has_role(request["principal"], "responder") else "break_glass_not_granted")
            elif any(self.freezes.get(name, 0) > self.time for name in list_lineage(resource)):
                reason = reason or "forbidden"
            elif not is_engineer:
                reason = reason or "no_permit"
        return reason, [] if request.get("break_glass") else roles

    def has_lease_conflict(self, request, resources):
        return request["action"] in ("push", "lease.acquire") and any(
            holder != request["principal"] and expiry > self.time and (name in list_lineage(resource) or resource in list_lineage(name))
            for name, (holder, expiry) in self.leases.items() for resource in resources)

    def find_blocking_reason(self, request):
        if self.has_lease_conflict(request, list_resources(request)):
            return "lease_held"
        demand = collections.Counter(list_lineage(resource)[1] for resource in list_resources(request))
        if request["action"] == "push" and any(count + sum(expiry > self.time for expiry in self.quotas[key]) > 4 for key, count in demand.items()):
            return "quota_exhausted"

    def is_excluded(self, name, request):
        return "excluded" in self.principals[name].get("attributes", {}) and any(resource.startswith("rtu/a") for resource in list_resources(request))

    def predict_decision(self, pending):
        request = pending["request"]
        reason, roles = self.evaluate_policy(request)
        if request["principal"] in self.suspended:
            return "principal_inactive"
        approvers = [name for name in pending["approvers"] - self.suspended if not self.is_excluded(name, request)]
        if reason or any(all(map(self.has_role, names, roles)) for names in itertools.permutations(approvers, len(roles))):
            return reason or self.find_blocking_reason(request) or "approved"

    def list_counted_approvers(self, pending):
        roles = self.evaluate_policy(pending["request"])[1]
        return sorted(name for name in pending["approvers"] - self.suspended
                      if not self.is_excluded(name, pending["request"]) and any(self.has_role(name, role) for role in roles))

    def predict_request(self, request):
        name, target = request["principal"], request.get("target", {}).get("id")
        if name in self.suspended:
            return "principal_inactive"
        if request["kind"] == "action":
            reason, roles = self.evaluate_policy(request)
            return reason or ("pending" if roles else self.find_blocking_reason(request) or "approved")
        if request["kind"] in ("review", "cancel"):
            pending = self.pending.get(target)
            if not pending or request["kind"] == "cancel":
                return "accepted" if pending else "not_pending"
            if name == pending["request"]["principal"]:
                return "self_review"
            if name in pending["approvers"] and not request.get("approve"):
                return "accepted"
            if not any(self.has_role(name, role) for role in self.evaluate_policy(pending["request"])[1] or pending["roles"]):
                return "not_reviewer"
            if name in pending["approvers"] and request.get("approve"):
                return "already_reviewed"
            return "forbidden" if self.is_excluded(name, pending["request"]) else "accepted"
        approval = self.approvals[target]
        resources = [request["resource"]] if request.get("resource") else list_resources(approval["request"])
        if approval["expiry"] <= self.time:
            return "approval_expired"
        if all(resource in approval["uses"] for resource in resources):
            uses = {approval["uses"][resource] for resource in resources}
            return "already_redeemed" if "redeem" in uses and not (approval.get("is_revoked") and not request.get("resource")) else "approval_revoked"
        if request["kind"] == "redeem" and self.suspended & {approval["request"]["principal"], *approval["reviewers"]}:
            return "requester_inactive"
        return "lease_held" if request["kind"] == "redeem" and self.has_lease_conflict(approval["request"], resources) else "accepted"

    def apply_entry(self, entry):
        request, decision = entry["request"], entry["decision"]
        expiry, target = self.time + decision.get("validity_seconds", 0) * SECOND, request.get("target", {}).get("id")
        self.pending.pop(request["id"], None)
        if decision["outcome"] == "pending":
            self.pending[request["id"]] = {"request": request, "approvers": set(), "roles": self.evaluate_policy(request)[1], "deadline": expiry}
        elif decision["outcome"] == "approved":
            self.approvals[request["id"]] = {"request": request, "expiry": expiry, "uses": {}, "reviewers": decision.get("reviewers", [])}
            for resource in list_resources(request):
                match request["action"]:
                    case "push" if self.has_role(request["principal"], "engineer"): self.quotas[list_lineage(resource)[1]].append(self.time + 6 * SECOND)
                    case "lease.acquire": self.leases[resource] = request["principal"], expiry
                    case "lease.break": self.leases.pop(resource, None)
                    case "freeze.start": self.freezes[resource] = expiry
                    case "freeze.end": self.freezes.pop(resource, None)
        elif decision["outcome"] == "accepted" and request["kind"] == "review":
            self.pending[target]["approvers"].add(request["principal"])
        elif decision["outcome"] == "accepted" and request["kind"] != "cancel":
            approval = self.approvals[target]
            approval["is_revoked"] = not request.get("resource") and request["kind"] == "revoke"
            for resource in [request["resource"]] if request.get("resource") else list_resources(approval["request"]):
                approval["uses"].setdefault(resource, request["kind"])


def check_log(entries):
    model, following_decision, counts = Model(), None, collections.Counter()
    for entry in entries:
        model.time, request, decision = entry["time_us"], entry.get("request", {}), entry.get("decision", {})
        if request.get("kind", "governance") == "governance":
            if entry["kind"] == "genesis" or decision.get("outcome") == "accepted":
                model.apply_changes(entry["changes"])
        elif entry.get("subject", {}).get("kind") != "governance":
            actual, label = decision["reason"] if decision["outcome"] == "denied" else decision["outcome"], request["kind"]
            if following_decision:
                expected, following_decision, label = following_decision, None, "decision"
            elif entry["kind"] == "decision":
                pending, label = model.pending[request["id"]], "recheck"
                expected = "review_expired" if pending["deadline"] <= model.time else model.predict_decision(pending) == "approved" and "approved"
            else:
                expected = model.predict_request(request)
            counts[label, actual] += 1
            if actual != expected or actual == "approved" and decision["validity_seconds"] != VALIDITY_SECONDS[request["action"]]:
                check_result(False, f"expected {expected}: {entry}")
            if entry["kind"] == "decision" and actual == "approved":
                pending = model.pending[request["id"]]
                approvers = model.list_counted_approvers(pending)
                counts[label, "with surplus approvers"] += len(approvers) > len(model.evaluate_policy(request)[1])
                if decision["reviewers"] != approvers:
                    check_result(False, f"expected the reviewers {approvers}: {entry}")
            model.apply_entry(entry)
            if request["kind"] == "cancel" and actual == "accepted":
                following_decision = "cancelled"
            elif request["kind"] == "review" and actual in ("accepted", "already_reviewed"):
                following_decision = model.predict_decision(model.pending[request["target"]["id"]])
                if not request.get("approve") and following_decision != "principal_inactive":
                    following_decision = "reviewer_denied"
        for request_id, pending in model.pending.items():
            if model.predict_decision(pending) != "approved":
                pending.pop("approvable_since", None)
            elif model.time - pending.setdefault("approvable_since", model.time) > 15 * SECOND:
                check_result(False, f"request {request_id} is approvable for over 15 s at index {entry['index']}")
    print(len(entries), "entries:", sorted(counts.items()))


def run_recorded(*arguments, key):
    output = run_bulwark(*arguments, "--json", key=key).stdout
    report = json.loads(output) if output.startswith("{") else {}
    if "index" in report and "outcome" in report:
        reports.append(report)
    return report


def run_user(generator):
    while time.time() < deadline:
        user, choice = generator.choice(USERS), generator.random()
        if choice < 0.15 or not requests:
            action = generator.choices(list(VALIDITY_SECONDS), [60, 3, 1, 1, 1])[0]
            resources = generator.sample(RESOURCES + PARENTS, generator.choice([1, 1, 2, 3]))
            options = ["--resource", resources[0]] if len(resources) == 1 else ["--resources-file", write_text(f"{threading.get_ident()}.txt", "\n".join(resources))]
            options += ["--break-glass", "--reason", "incident"] * (action == "push" and generator.random() < 0.1)
            report = run_recorded("request", "--action", action, *options, key=user)
            if report.get("outcome") in ("pending", "approved"):
                requests.append((user, report["id"], action, resources))
            continue
        requester, request_id, action, resources = generator.choice(requests[-generator.choice([4, 4, 4, 40]):])
        path, target, resource = f"{threading.get_ident()}.cert", ["--principal", requester, "--id", request_id], generator.choice(resources)
        outcome = run_recorded("get", *target, "--out", path, key="auditor-0").get("outcome")
        if outcome == "pending" and choice < 0.16:
            run_recorded("cancel", "--id", request_id, key=requester)
        elif outcome == "pending":
            run_recorded("review", *target, "--deny" if choice < 0.19 else "--approve", "--yes", key=user)
        elif outcome == "approved" and choice < 0.23:
            run_recorded("revoke", *["--resource", resource] * (len(resources) > 1 and choice < 0.19), path, key=requester)
        elif outcome == "approved":
            if run_bulwark("exec", "--action", action, "--resource", resource, path, "--", "echo", "ran", key="device-0").stdout == "ran\n":
                executions.append((request_id, resource))


def run_administrator(generator):
    while time.time() < deadline:
        user, resource = generator.choice(USERS), generator.choice(RESOURCES + PARENTS)
        roles = generator.choice(["engineer", "engineer,manager", "engineer,manager", "manager", "engineer,responder"])
        report = run_recorded("governance", *generator.choice([
            ["suspend", user], *[["resume", user]] * 5, ["delete-resource", resource],
            ["set-policy", write_text("next.cedar", POLICY % {"count": generator.choice([1, 2, 2, 3])})],
            ["put-principal", user, "--role", roles, *["--attribute", "excluded=true"] * (generator.random() < 0.3)],
            ["put-resource", resource, "--attribute", "critical=" + generator.choice(["true", "false"] * 4 + ["yes"])]]), key="admin-0")
        if report.get("outcome") == "pending":
            run_recorded("review", "--principal", "admin-0", "--id", report["id"], "--approve", "--yes", key="admin-1")


start_council(POLICY % {"count": 2})
server = start_server()
start_notifier()
require_governance("set-snapshot-period", "2s")
reports, requests, executions, deadline, fault_generator = [], [], [], time.time() + DURATION, random.Random(SEED)
threads = [threading.Thread(target=target, args=[random.Random(SEED * 10 + index)]) for index, target in enumerate([run_administrator] + [run_user] * 4)]
for thread in threads:
    thread.start()
fault_count = 0
while time.time() < deadline - 15:
    time.sleep(10)
    member_ids, fault_count = fault_generator.choice([[0], [1], [2], [3], [0, 1, 2, 3]]), fault_count + 1
    for member_id in member_ids:
        members[member_id].kill()
        members[member_id].wait()
    if len(member_ids) == 1 and fault_generator.random() < 0.4:
        shutil.rmtree(f"{COUNCIL_DIRECTORY}/members/{member_ids[0]:02}/data")
    start_members(member_ids)
for thread in threads:
    thread.join()
entries = search_log()
check_log(entries)
check_result(all((entries[report["index"]]["decision"]["outcome"], entries[report["index"]]["request"]["id"]) == (report["outcome"], report["id"]) for report in reports),
             f"{len(reports)} answers equal the log, with {fault_count} faults")
redemptions = {(entry["request"]["target"]["id"], entry["request"].get("resource") or entry["subject"]["resource"]) for entry in entries
               if entry.get("request", {}).get("kind") == "redeem" and entry["decision"]["outcome"] == "accepted"}
check_result(len(set(executions)) == len(executions) and set(executions) <= redemptions, f"each of {len(executions)} commands has its own redemption, of {len(redemptions)}")
expected_indexes = [entry["index"] for entry in entries if "decision" in entry and (
    entry["kind"] == "decision" or entry["decision"]["outcome"] == "pending" or entry["decision"]["reason"] == "break_glass"
    or entry["request"]["kind"] == "governance" and entry["decision"]["outcome"] == "accepted")]
list_event_indexes = lambda: [message["data"]["index"] for message in list_delivered_messages(server) if message["data"]["index"] < len(entries)]
check_result(wait_until(lambda: list_event_indexes() == expected_indexes),
             f"{len(expected_indexes)} events arrive once and in order; differing indexes: {sorted(set(expected_indexes) ^ set(list_event_indexes()))[:20]}")
check_result(run_bulwark("audit", "replay", "--full", key="auditor-0").returncode == 0, "audit replay --full exits 0")
exit_with_result()

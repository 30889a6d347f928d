import { ensure, parseExactly, type Reader } from "./bytes.js";
import { loggedStatementKinds, readSignedStatement } from "./header.js";
import { readRequest, type Request } from "./request.js";

const entryKinds = ["request", "decision", "evidence", "rejoin", "snapshot", "genesis", "readiness", "proof", "statement", "inheritance"] as const;
const outcomes = ["approved", "denied", "pending", "accepted"] as const;
const effectKinds = ["use_quota", "take_lease", "end_lease", "start_freeze", "end_freeze"] as const;
const reasons = [
  "permitted", "review_required", "reviewed", "break_glass", "no_permit", "forbidden", "policy_error",
  "principal_inactive", "key_inactive", "break_glass_not_granted", "quota_exhausted", "lease_held", "capacity_exceeded",
  "reviewer_denied", "review_expired", "cancelled", "not_pending", "digest_mismatch", "self_review", "not_reviewer",
  "already_reviewed", "not_requester", "approval_expired", "already_redeemed", "approval_revoked", "requester_inactive",
  "not_administrator", "missing_part", "invalid_change", "governance_lockout", "already_convicted", "stale_proposal",
  "resource_not_approved", "no_open_attempt", "not_redeemer", "nothing_to_acknowledge",
] as const;

/** How far the local clock may be behind the time of an approval, in microseconds. */
const maxApprovalLead = 60_000_000n;

export type Entry = ReturnType<typeof readEntry>;
type Outcome = (typeof outcomes)[number];

function readTag(reader: Reader): string {
  return reader.readBytes(1, 64).toString();
}

/** Separates the terms of a decision that approves or accepts from the list that a pending one uses for its reviewers. */
function cutTerms(outcome: Outcome, requirements: { role: string; count: number }[]) {
  const attempts = requirements[0]?.role === "attempts" ? requirements[0].count : 0;
  const rest = requirements.slice(attempts > 0 ? 1 : 0);
  const seconds = Number(/^acknowledgment in (0|[1-9]\d*) s$/.exec(rest[0]?.role ?? "")?.[1]);
  const hasAcknowledgment = seconds < 2 ** 32 && rest.every(({ count }) => count === 1);
  if ((outcome !== "approved" && outcome !== "accepted") || (rest.length > 0 && !hasAcknowledgment)) return { attempts: 0, acknowledgment: undefined, requirements };
  return { attempts, acknowledgment: hasAcknowledgment ? { seconds, roles: rest.slice(1).map(({ role }) => role) } : undefined, requirements: [] };
}

function readDecision(reader: Reader) {
  const decision = {
    outcome: reader.readEnum("outcome", outcomes),
    reason: reader.readEnum("reason", reasons),
    effects: reader.readList(1, 8, () => ({
      kind: reader.readEnum("effect kind", effectKinds),
      key: reader.readBytes(2, 320),
      seconds: reader.readUint(4),
    })),
    validitySeconds: reader.readUint(4),
    policyDigest: reader.readFixed(32),
    policyIds: reader.readList(1, 16, readTag),
    requirements: reader.readList(1, 16, () => ({ role: readTag(reader), count: reader.readUint(1) })),
    reviewers: reader.readList(1, 16, readTag),
    relatedIndex: reader.readUint64(),
  };
  return { ...decision, ...cutTerms(decision.outcome, decision.requirements) };
}

function isOutcomeValid(entryKind: "request" | "decision", requestKind: Request["kind"], outcome: Outcome): boolean {
  const isReviewable = requestKind === "action" || requestKind === "governance";
  if (entryKind === "decision" && !isReviewable) return false;
  switch (outcome) {
    case "approved":
      return requestKind === "action";
    case "denied":
      return true;
    case "pending":
      return isReviewable && entryKind === "request";
    case "accepted":
      return requestKind !== "action";
  }
}

function readEntry(reader: Reader) {
  reader.readVersion("entry");
  const kind = reader.readEnum("entry kind", entryKinds);
  const time = reader.readTime();
  switch (kind) {
    case "request":
    case "decision": {
      const request = parseExactly(reader.readBytes(2), readRequest);
      const decision = readDecision(reader);
      ensure(isOutcomeValid(kind, request.kind, decision.outcome),
        `outcome ${decision.outcome} is invalid for entry kind ${kind} and request kind ${request.kind}`);
      return { kind, time, request, decision };
    }
    case "evidence":
      return { kind, time, key: reader.readFixed(32), first: readSignedStatement(reader), second: readSignedStatement(reader) };
    case "rejoin":
    case "readiness": {
      const statement = readSignedStatement(reader);
      ensure(statement.kind === kind, `${kind} entry holds a ${statement.kind} statement`);
      return { kind, time, statement };
    }
    case "statement": {
      const statement = readSignedStatement(reader);
      ensure(loggedStatementKinds.some((logged) => logged === statement.kind), `statement entry holds a ${statement.kind} statement`);
      return { kind, time, statement };
    }
    case "snapshot":
      return { kind, time, logSize: reader.readUint64(), digest: reader.readFixed(32) };
    case "genesis":
    case "inheritance":
    case "proof":
      return { kind, time, payload: reader.readBytes(2) };
  }
}

/** Parses a log entry, or throws InvalidError. */
export function parseEntry(bytes: Buffer): Entry {
  return parseExactly(bytes, readEntry);
}

/** What the caller is about to do. An undefined `action` or `resource` matches any. */
export interface Intent {
  action?: string | undefined;
  resource?: string | undefined;
  /** The current time, in microseconds since the Unix epoch. */
  time: bigint;
}

/**
 * Returns the outcome of the action in `entry`. Throws InvalidError if `entry` is not the decision for an action,
 * is for another action or resource than `intent`, or is an approval outside its use window.
 */
export function checkEntry({ time, request, decision }: Entry, intent: Intent): Outcome {
  ensure(request?.kind === "action" && decision, "entry is not the decision for an action");
  ensure((intent.action ?? request.action) === request.action, `decision is for another action than ${intent.action}`);
  const resources = request.resources ?? [request.resource];
  ensure(intent.resource === undefined || resources.includes(intent.resource), `decision is for another resource than ${intent.resource}`);
  const expiry = time + BigInt(decision.validitySeconds) * 1_000_000n;
  ensure(decision.outcome !== "approved" || intent.time < expiry, `approval expired at Unix time ${expiry / 1_000_000n}`);
  ensure(decision.outcome !== "approved" || time - intent.time <= maxApprovalLead, `approval is dated Unix time ${time / 1_000_000n}, in the future`);
  const start = request.notBefore ?? 0n;
  ensure(decision.outcome !== "approved" || intent.time >= start, `approval cannot be used before Unix time ${start / 1_000_000n}`);
  return decision.outcome;
}

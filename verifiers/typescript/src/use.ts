import { ensure, parseExactly, type Reader } from "./bytes.js";
import { readCertificate } from "./certificate.js";
import { parseEntry, type Entry } from "./entry.js";

/** The entry at an index of the log. */
export interface Citation {
  entry: Buffer;
  index: bigint;
}

function readCitation(reader: Reader): Citation {
  reader.readFixed(4);
  reader.readVersion("citation");
  return { entry: reader.readBytes(2), index: reader.readUint64() };
}

/** Returns the approval that the `certificate` field of a redemption or a revocation cites, in either form. It verifies nothing. */
export function parseCitation(field: Buffer): Citation {
  return parseExactly(field, field.subarray(0, 4).toString("latin1") === "BWCI" ? readCitation : readCertificate);
}

/** Throws InvalidError unless the accepted result in `entry` repeats the approval's own fields, and leaves fewer attempts than that has. */
function checkResult({ request, decision }: Entry, approved: Entry, approvalIndex: bigint) {
  ensure(request?.report && decision && approved.request && approved.decision, "entry is not a result");
  const resources = approved.request.resources ?? [approved.request.resource];
  ensure(request.action === approved.request.action && resources.includes(request.resource) && request.report.isBreakGlass === approved.request.isBreakGlass,
    "the result is accepted for an action or a resource that is not approved");
  ensure(decision.relatedIndex === approvalIndex && request.report.redemptionIndex > approvalIndex, `the result is not of a redemption of entry ${approvalIndex}`);
  ensure(decision.attempts === 0 || (!request.report.hasSucceeded && decision.attempts < approved.decision.attempts), "the result leaves attempts that the approval lacks");
}

/**
 * Returns the outcome of the redemption, revocation, result or acknowledgment in `use`. Throws InvalidError unless it cites `approval`,
 * which the caller has verified, or if a use is accepted outside the use window or for a resource that is not approved.
 */
export function checkUse(use: Entry, approval: Citation) {
  const { time, request, decision } = use;
  ensure(request?.target && decision && request.kind !== "review" && request.kind !== "cancel", "entry is no redemption, revocation, result or acknowledgment");
  const approved = parseEntry(approval.entry);
  ensure(approved.request && approved.decision?.outcome === "approved", `entry ${approval.index} is not an approval`);
  ensure(request.target.digest.equals(approved.request.digest), `the ${request.kind} request is for another approval than entry ${approval.index}`);
  if (request.certificate) {
    const cited = parseCitation(request.certificate);
    ensure(cited.index === approval.index && cited.entry.equals(approval.entry), `the ${request.kind} request cites another leaf than entry ${approval.index}`);
  }
  if (decision.outcome === "accepted" && request.kind === "result") {
    checkResult(use, approved, approval.index);
  } else if (decision.outcome === "accepted" && request.kind === "acknowledge") {
    ensure(approved.decision.acknowledgment && decision.relatedIndex === approval.index, `entry ${approval.index} is not the use of break-glass that was acknowledged`);
    ensure(request.principal !== approved.request.principal, "the requester has acknowledged their own use of break-glass");
  } else if (decision.outcome === "accepted") {
    ensure(time < approved.time + BigInt(approved.decision.validitySeconds) * 1_000_000n, "the use is accepted after the approval's expiry");
    ensure(request.resource === undefined || approved.request.resources?.includes(request.resource), "the use is accepted for a resource that is not approved");
  }
  return decision.outcome;
}

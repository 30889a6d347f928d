import { concatBytes, ensure, hashBytes, type Reader } from "./bytes.js";
import { verifySignature } from "./ed25519.js";
import type { Membership } from "./membership.js";

/** The kinds that an entry of kind `statement` can hold. */
export const loggedStatementKinds = ["log-verification", "recheck", "time-discontinuity", "time-lag", "approver-scan"] as const;
const statementKinds = ["prepare", "commit", "view-change", "new-view", "watermark", "rejoin", "checkpoint", "readiness", ...loggedStatementKinds] as const;

export type CertifiedHeader = ReturnType<typeof readCertifiedHeader>;

function readHeader(reader: Reader) {
  const [header, bytes] = reader.captureBytes(() => ({
    councilId: reader.readFixed(32),
    membershipHash: reader.readFixed(32),
    nextMembershipHash: reader.readFixed(32),
    epoch: reader.readUint64(),
    height: reader.readUint64(),
    parent: reader.readFixed(32),
    proposer: reader.readUint(1),
    time: reader.readTime(),
    logSize: reader.readUint64(),
    root: reader.readFixed(32),
    isSealed: reader.readBool(),
  }));
  return { ...header, hash: hashBytes("bulwark/header/v1\0", bytes) };
}

function readStatement(reader: Reader) {
  const kind = reader.readEnum("statement kind", statementKinds);
  const [fields, fieldBytes] = reader.captureBytes(() => ({
    epoch: reader.readUint64(),
    view: reader.readUint64(),
    height: reader.readUint64(),
    hash: reader.readFixed(32),
    lockView: kind === "view-change" ? reader.readUint64() : 0n,
  }));
  ensure(kind !== "checkpoint" || fields.epoch === 0n, `checkpoint statement has epoch ${fields.epoch}, expected 0`);
  return { kind, ...fields, fieldBytes };
}

export function readSignedStatement(reader: Reader) {
  return { ...readStatement(reader), signer: reader.readUint(1), signature: reader.readFixed(64) };
}

function readVotes(reader: Reader) {
  const bitmap = reader.readBytes(1, 32);
  ensure(bitmap.at(-1), "signer bitmap is empty or ends with a zero byte");
  const votes = [];
  for (let signer = 0; signer < 8 * bitmap.length; signer++) {
    if (bitmap.readUInt8(signer >> 3) & (1 << signer % 8)) votes.push({ signer, signature: reader.readFixed(64) });
  }
  return votes;
}

export function readCertifiedHeader(reader: Reader) {
  return { header: readHeader(reader), statement: readStatement(reader), votes: readVotes(reader) };
}

/** Throws InvalidError unless a quorum of `membership` committed the header. */
export function verifyHeader({ header, statement, votes }: CertifiedHeader, councilId: Buffer, membership: Membership): void {
  ensure(header.councilId.equals(councilId), `header belongs to council ${header.councilId.toString("hex")}`);
  ensure(header.membershipHash.equals(membership.hash), `header is not from the latest membership, sequence ${membership.sequence}`);
  ensure(statement.kind === "commit", `QC has kind ${statement.kind}, expected commit`);
  ensure(statement.epoch === header.epoch && statement.height === header.height && statement.hash.equals(header.hash),
    "QC is for another header");
  ensure(votes.length >= membership.quorumSize, `QC has ${votes.length} signers, fewer than ${membership.quorumSize}`);
  const message = concatBytes("bulwark/commit/v1\0", councilId, statement.fieldBytes);
  for (const { signer, signature } of votes) {
    const member = membership.members.find(({ id }) => id === signer);
    ensure(member, `signer ${signer} is not a member`);
    ensure(verifySignature(member.signingKey, message, signature), `signature of member ${signer} is invalid`);
  }
}

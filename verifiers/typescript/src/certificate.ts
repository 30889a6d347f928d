import { ensure, hashBytes, parseExactly, type Reader } from "./bytes.js";
import { followTransition, readTransition, type Council } from "./council.js";
import { readCertifiedHeader, verifyHeader } from "./header.js";

export function readCertificate(reader: Reader) {
  ensure(reader.readFixed(4).toString("latin1") === "BWCT", "file is not a certificate");
  reader.readVersion("certificate");
  return {
    entry: reader.readBytes(2),
    index: reader.readUint64(),
    proof: reader.readList(2, 63, () => reader.readFixed(32)),
    certifiedHeader: readCertifiedHeader(reader),
    transitions: reader.readList(2, 4096, readTransition),
  };
}

/** Returns the root that an inclusion proof leads to (RFC 9162, section 2.1.3.2). */
function computeRoot(entry: Buffer, index: bigint, logSize: bigint, proof: Buffer[]): Buffer {
  ensure(index < logSize && logSize < 1n << 62n, `index ${index} and log size ${logSize} are out of range`);
  let nodeIndex = index;
  let lastIndex = logSize - 1n;
  let hash = hashBytes("\x00", entry);
  for (const sibling of proof) {
    ensure(lastIndex > 0n, "inclusion proof is too long");
    // The last node of a level moves up unchanged until it is a right child.
    while (nodeIndex === lastIndex && nodeIndex % 2n === 0n) {
      nodeIndex >>= 1n;
      lastIndex >>= 1n;
    }
    hash = nodeIndex % 2n === 1n ? hashBytes("\x01", sibling, hash) : hashBytes("\x01", hash, sibling);
    nodeIndex >>= 1n;
    lastIndex >>= 1n;
  }
  ensure(lastIndex === 0n, "inclusion proof is too short");
  return hash;
}

/**
 * Returns the entry that `council` committed, or throws InvalidError.
 * The entry may be a denial: pass it to `parseEntry` and `checkEntry` before acting.
 */
export function verifyCertificate(council: Council, file: Buffer): { entry: Buffer; index: bigint; signerCount: number } {
  const { entry, index, proof, certifiedHeader, transitions } = parseExactly(file, readCertificate);
  const { id, latestMembership } = transitions.reduce(followTransition, council);
  const { logSize, root } = certifiedHeader.header;
  ensure(computeRoot(entry, index, logSize, proof).equals(root), `entry is not at index ${index} of the certified log`);
  verifyHeader(certifiedHeader, id, latestMembership);
  return { entry, index, signerCount: certifiedHeader.votes.length };
}

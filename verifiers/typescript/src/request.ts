import { concatBytes, decodeText, encodeUint, ensure, hashBytes, InvalidError, Reader } from "./bytes.js";

const requestKinds = ["action", "review", "cancel", "redeem", "revoke", "governance", "upload", "evidence", "result", "acknowledge"] as const;
const maxContextDepth = 8;
const maxFleetSize = 2000;

export type Value = boolean | bigint | string | Value[] | Context;
export type Context = Map<string, Value>;
export type Request = ReturnType<typeof readRequest>;

function readValue(reader: Reader, depth: number): Value {
  const type = reader.readUint(1);
  if (type <= 1) return type === 1;
  if (type === 2) return reader.readFixed(8).readBigInt64BE();
  if (type === 3) return decodeText(reader.readBytes(2));
  if (type > 5) throw new InvalidError(`context value type ${type} is unknown`);
  ensure(depth < maxContextDepth, `context nests more than ${maxContextDepth} deep`);
  return type === 4 ? readValues(reader, depth + 1) : readFields(reader, depth + 1);
}

function readValues(parent: Reader, depth: number): Value[] {
  const reader = new Reader(parent.readBytes(2));
  const values = [];
  while (reader.remainingCount > 0) values.push(readValue(reader, depth));
  return values;
}

function readFields(parent: Reader, depth: number): Context {
  const reader = new Reader(parent.readBytes(2));
  const fields: Context = new Map();
  let previousName: Buffer = Buffer.alloc(0);
  while (reader.remainingCount > 0) {
    const name = reader.readBytes(1);
    ensure(name.compare(previousName) > 0, "context field names are empty, repeated or unsorted");
    fields.set(decodeText(name), readValue(reader, depth));
    previousName = name;
  }
  return fields;
}

function readId(reader: Reader): Buffer {
  const id = reader.readFixed(16);
  ensure(id.readUInt8(6) >> 4 === 7 && id.readUInt8(8) >> 6 === 2, `ID ${formatId(id)} is not a UUIDv7`);
  return id;
}

/** Returns a request ID in the text form of a UUID. */
export function formatId(id: Buffer): string {
  return id.toString("hex").replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

function readName(reader: Reader): string {
  const name = decodeText(reader.readBytes(1));
  ensure(/^[A-Za-z0-9._@+-]{1,64}$/.test(name), "principal name is invalid");
  return name;
}

function readLabel(reader: Reader, maxLength: number): string {
  return decodeLabel(reader.readBytes(1, maxLength));
}

function decodeLabel(bytes: Buffer): string {
  const label = decodeText(bytes);
  ensure(/^\P{Cc}+$/u.test(label), "action or resource is empty or has a control character");
  return label;
}

function readResources(list: Buffer): string[] {
  const reader = new Reader(list);
  const resources = [];
  let previous: Buffer = Buffer.alloc(0);
  while (reader.remainingCount > 0) {
    const prefixSize = reader.readUint(1);
    const suffixStart = previous.length - reader.readUint(1);
    ensure(prefixSize <= suffixStart, "shared prefix and suffix overlap");
    ensure([prefixSize, suffixStart].every((offset) => (previous[offset] ?? 0) >> 6 !== 2), "shared prefix or suffix splits a character");
    const name = concatBytes(previous.subarray(0, prefixSize), reader.readBytes(1), previous.subarray(suffixStart));
    ensure(name.length <= 255 && name.compare(previous) > 0, "resources are too long, repeated or unsorted");
    ensure(resources.push(decodeLabel(name)) <= maxFleetSize, `request has more than ${maxFleetSize} resources`);
    previous = name;
  }
  ensure(resources.length > 0, "fleet request has no resource");
  return resources;
}

function readTarget(reader: Reader) {
  return { principal: readName(reader), id: readId(reader), digest: reader.readFixed(32) };
}

function readReport(reader: Reader) {
  return { redemptionIndex: reader.readUint64(), isBreakGlass: reader.readBool(), hasSucceeded: reader.readBool(), exitCode: reader.readFixed(4).readInt32BE() };
}

function readPayload(reader: Reader): Buffer {
  const payload = reader.readBytes(2);
  ensure(payload.length > 0, "payload or certificate is empty");
  return payload;
}

function readBody(reader: Reader, kind: (typeof requestKinds)[number], isFleet: boolean) {
  if (isFleet && kind === "action") {
    const [validitySeconds, action, resourceList] = [reader.readUint(4), readLabel(reader, 128), reader.readBytes(2)];
    return { kind, validitySeconds, action, resourceList, resources: readResources(resourceList), context: readFields(reader, 1) };
  }
  if (isFleet && (kind === "redeem" || kind === "revoke")) {
    const [target, action, resource] = [readTarget(reader), readLabel(reader, 128), reader.readBytes(1)];
    return { kind, target, action, resource: kind === "revoke" && resource.length === 0 ? undefined : decodeLabel(resource) };
  }
  ensure(!isFleet, `a ${kind} request cannot have version 2`);
  switch (kind) {
    case "action":
      return { kind, validitySeconds: reader.readUint(4), action: readLabel(reader, 128), resource: readLabel(reader, 255), context: readFields(reader, 1) };
    case "review":
      return { kind, target: readTarget(reader), approve: reader.readBool() };
    case "cancel":
    case "acknowledge":
      return { kind, target: readTarget(reader) };
    case "redeem":
    case "revoke":
      return { kind, target: readTarget(reader), certificate: readPayload(reader) };
    case "result":
      return { kind, target: readTarget(reader), action: readLabel(reader, 128), resource: readLabel(reader, 255), report: readReport(reader) };
    case "governance": {
      const payload = reader.readBytes(2);
      const parts = reader.readList(2, 256, () => reader.readFixed(32));
      ensure((payload.length === 0) !== (parts.length === 0), "governance request needs exactly one of payload and parts");
      return { kind, payload, parts };
    }
    case "upload":
    case "evidence":
      return { kind, payload: readPayload(reader) };
  }
}

function readAssertion(reader: Reader) {
  const authenticatorData = reader.readBytes(1);
  ensure(authenticatorData.length >= 37, `authenticator data has ${authenticatorData.length} bytes, fewer than 37`);
  return { authenticatorData, clientData: reader.readBytes(2, 768) };
}

/** Reads a request that fills `reader`. The quorum attests its signature, which only `verifyRequestSignature` verifies. */
export function readRequest(reader: Reader) {
  const byteCount = reader.remainingCount;
  const [{ version, kind, id, principal }, identityBytes] = reader.captureBytes(() => {
    const version = reader.readUint(1);
    ensure(version === 1 || version === 2, `request version ${version} is unsupported`);
    return { version, kind: reader.readEnum("request kind", requestKinds), id: readId(reader), principal: readName(reader) };
  });
  const keyId = reader.readUint(4);
  const [{ flags, justification, body, notBefore }, contentBytes] = reader.captureBytes(() => {
    const flags = reader.readUint(1);
    const justification = decodeText(reader.readBytes(2, 1024));
    return { flags, justification, body: readBody(reader, kind, version === 2), notBefore: flags & 4 ? reader.readTime() : undefined };
  });
  const assertion = reader.remainingCount > 64 ? readAssertion(reader) : undefined;
  const signature = reader.readFixed(64);

  const isBreakGlass = (flags & 2) !== 0;
  ensure(flags <= 7, `request has unknown flags ${flags}`);
  const year10000 = 253_402_300_800_000_000n;
  ensure(notBefore === undefined || (kind === "action" && !isBreakGlass && notBefore > 0n && notBefore < year10000), "request has an invalid start of its use window");
  ensure(!isBreakGlass || (kind === "action" && /[^ \t\r\n]/.test(justification)), "break-glass needs an action and a justification");
  const certificateSize = body.certificate?.length ?? 0;
  ensure(byteCount <= 57344 && byteCount - certificateSize - (body.resourceList?.length ?? 0) <= 32768, `request of ${byteCount} bytes is too large`);

  // The certificate is the last field, and the digest covers it as an empty bytes16.
  const digestedBytes = body.certificate ? concatBytes(contentBytes.subarray(0, -certificateSize - 2), "\0\0") : contentBytes;
  return {
    ...body, id, principal, keyId, isUrgent: (flags & 1) !== 0, isBreakGlass, notBefore, justification, signature, assertion,
    unsignedBytes: concatBytes(identityBytes, encodeUint(keyId, 4), contentBytes),
    requestKey: hashBytes("bulwark/key/v1\0", id, principal).subarray(0, 16),
    digest: hashBytes("bulwark/request-digest/v1\0", identityBytes, Buffer.alloc(4), digestedBytes),
  };
}

import { parse } from "lossless-json";
import { decodeText, encodeString, encodeUint, ensure, hashBytes, InvalidError, parseExactly, type Reader } from "./bytes.js";
import { readCertifiedHeader, verifyHeader } from "./header.js";
import { createMembership, readMembership, type Member, type Membership } from "./membership.js";

/** The trust root. */
export interface Council {
  id: Buffer;
  latestMembership: Membership;
  /** The time at which the latest membership took effect, in microseconds. */
  membershipStart: bigint;
  /** The hashes of the latest membership and all earlier ones. */
  membershipHashes: Buffer[];
}

export function readTransition(reader: Reader) {
  return { certifiedHeader: readCertifiedHeader(reader), next: parseExactly(reader.readBytes(3), readMembership) };
}

/** Returns `council` after the transition, or unchanged if it already knows `next`. */
export function followTransition(council: Council, { certifiedHeader, next }: ReturnType<typeof readTransition>): Council {
  if (council.membershipHashes.some((hash) => hash.equals(next.hash))) return council;
  const { sequence } = council.latestMembership;
  const { header } = certifiedHeader;
  ensure(next.sequence === sequence + 1n, `transition leads from sequence ${sequence} to ${next.sequence}`);
  ensure(header.isSealed && header.nextMembershipHash.equals(next.hash), "transition header does not install its membership");
  verifyHeader(certifiedHeader, council.id, council.latestMembership);
  return { id: council.id, latestMembership: next, membershipStart: header.time, membershipHashes: [...council.membershipHashes, next.hash] };
}

/** Decodes UTF-8 with an optional byte order mark, or UTF-16 with one. */
function decodeFile(file: Buffer): string {
  const mark = file.toString("hex", 0, 2);
  if (mark !== "fffe" && mark !== "feff") return decodeText(file).replace(/^\uFEFF/, "");
  return new TextDecoder("utf-16le", { fatal: true }).decode(mark === "fffe" ? file : Buffer.from(file).swap16());
}

/** Refuses a repeated key in valid JSON. The parser accepts one whose values are equal. */
function checkUniqueKeys(json: string): void {
  const openObjects: Set<string>[] = [];
  for (const [token, literal, colon] of json.matchAll(/("[^"\\]*(?:\\.[^"\\]*)*")\s*(:)?|[{}]/g)) {
    if (token === "{") openObjects.push(new Set());
    if (token === "}") openObjects.pop();
    if (!literal || !colon) continue;
    const key: string = JSON.parse(literal);
    ensure(!openObjects.at(-1)?.has(key), `key ${JSON.stringify(key)} is given twice`);
    openObjects.at(-1)?.add(key);
  }
}

/** Parses a JSON file whose numbers are all integers, as bigint. */
function parseJson(file: Buffer): unknown {
  try {
    const json = decodeFile(file);
    const value = parse(json, null, BigInt);
    checkUniqueKeys(json);
    return value;
  } catch (error) {
    throw new InvalidError(`council file is not valid JSON: ${String(error)}`);
  }
}

function parseObject<Key extends string>(value: unknown, path: string, ...keys: Key[]): Partial<Record<Key, unknown>> {
  ensure(typeof value === "object" && value && Object.getPrototypeOf(value) === Object.prototype, `${path} is not an object`);
  for (const key of Object.keys(value)) ensure(keys.includes(key as Key), `${path} has the unknown key ${JSON.stringify(key)}`);
  return value;
}

function parseArray(value: unknown, path: string): unknown[] {
  ensure(Array.isArray(value), `${path} is not a list`);
  return value;
}

function parseUint(value: unknown, path: string, bitCount: bigint): bigint {
  ensure(typeof value === "bigint" && value >= 0n && value < 1n << bitCount, `${path} is not an integer from 0 to 2^${bitCount} - 1`);
  return value;
}

function parseString(value: unknown, path: string, pattern = /^/): string {
  ensure(typeof value === "string" && pattern.test(value), `${path} is not a string that matches ${pattern}`);
  return value;
}

function parseHash(value: unknown, path: string): Buffer {
  return Buffer.from(parseString(value, path, /^[0-9a-fA-F]{64}$/), "hex");
}

function parseMember(value: unknown): Member {
  const member = parseObject(value, "member", "id", "site", "signing_key", "transport_key", "peer_address", "api_address");
  return {
    id: Number(parseUint(member.id, "member.id", 8n)),
    site: parseString(member.site, "member.site"),
    signingKey: parseHash(member.signing_key, "member.signing_key"),
    transportKey: parseHash(member.transport_key, "member.transport_key"),
    peerAddress: parseString(member.peer_address, "member.peer_address"),
    apiAddress: parseString(member.api_address, "member.api_address"),
  };
}

function parseGenesis(value: unknown): Council {
  const genesis = parseObject(value, "genesis", "name", "time_us", "membership", "log_size", "root", "predecessor");
  const { sequence, members } = parseObject(genesis.membership, "genesis.membership", "sequence", "members");
  ensure(sequence === 0n, "genesis.membership.sequence is not 0");
  const sortedMembers = parseArray(members, "genesis.membership.members").map(parseMember).sort((a, b) => a.id - b.id);
  const membership = createMembership(sequence, sortedMembers);
  const time = parseUint(genesis.time_us, "genesis.time_us", 63n);
  const id = hashBytes(
    "bulwark/genesis/v1\0",
    encodeString(parseString(genesis.name, "genesis.name", /^[A-Za-z0-9][A-Za-z0-9 ._/-]{0,127}$/)),
    encodeUint(time, 8),
    membership.hash,
    encodeUint(parseUint(genesis.log_size, "genesis.log_size", 64n), 8),
    parseHash(genesis.root, "genesis.root"),
    parseHash(genesis.predecessor ?? "0".repeat(64), "genesis.predecessor"),
  );
  return { id, latestMembership: membership, membershipStart: time, membershipHashes: [membership.hash] };
}

function parseTransition(value: unknown) {
  const bytes = Buffer.from(parseString(value, "transition"), "base64");
  ensure(bytes.toString("base64") === value, "transition is not canonical base64");
  return parseExactly(bytes, readTransition);
}

/** Parses the contents of council.json and follows its transitions. Unlike `loadCouncil`, it accepts a file of any age. */
export function parseCouncil(file: Buffer): Council {
  const root = parseObject(parseJson(file), "council file", "version", "council_id", "genesis", "transitions");
  ensure(root.version === 1n, "council file version is not 1");
  const council = parseGenesis(root.genesis);
  ensure(council.id.equals(parseHash(root.council_id, "council_id")), "council_id is not the hash of the genesis");
  return parseArray(root.transitions ?? [], "transitions").map(parseTransition).reduce(followTransition, council);
}

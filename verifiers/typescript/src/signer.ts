// Verifies a request's own signature under a principal's public key, which a certificate does not hold.
import { p256 } from "@noble/curves/nist.js";
import { concatBytes, ensure, hashBytes, parseExactly, type Reader } from "./bytes.js";
import { verifySignature } from "./ed25519.js";
import type { Request } from "./request.js";

/** The index of a type, counted from 1, is its algorithm. */
const keyTypes = [
  "ssh-ed25519", "ecdsa-sha2-nistp256", "sk-ssh-ed25519@openssh.com", "sk-ecdsa-sha2-nistp256@openssh.com", "passkey-ed25519", "passkey-p256",
];
const userPresentFlag = 1;
const userVerifiedFlag = 4;

/** `scope` is the application of a FIDO key, the origin of a passkey, and otherwise empty. */
export type PrincipalKey = { algorithm: number; form: "plain" | "fido" | "passkey"; isP256: boolean; point: Buffer; scope: string };

function readSshString(reader: Reader): Buffer {
  return reader.readFixed(reader.readUint(4));
}

/** Parses a key as `bulwark principals --json` shows it, or a line of an OpenSSH public key file. */
export function parsePrincipalKey(text: string): PrincipalKey {
  const [type = "", encoded = "", origin = ""] = text.trim().split(/\s+/);
  const algorithm = keyTypes.indexOf(type) + 1;
  ensure(algorithm > 0, `key type ${JSON.stringify(type.slice(0, 40))} is unsupported`);
  const bytes = Buffer.from(encoded, "base64");
  const isP256 = type.includes("p256");
  if (type.startsWith("passkey-")) return { algorithm, form: "passkey", isP256, point: bytes, scope: origin };
  const form = type.startsWith("sk-") ? "fido" : "plain";
  return parseExactly(bytes, (reader) => {
    ensure(readSshString(reader).toString() === type, `the key's bytes are not of the type ${type}`);
    if (isP256) readSshString(reader); // the name of the curve
    return { algorithm, form, isP256, point: readSshString(reader), scope: form === "fido" ? readSshString(reader).toString() : "" };
  });
}

/** A key, and a boolean or a string of printable ASCII whose only escape is that of a slash. */
const flatMember = String.raw`"([A-Za-z0-9_]+)":(true|false|"(?:[ !#-\[\]-~]|\\/)*")`;
const flatObject = new RegExp(String.raw`^\{${flatMember}(?:,${flatMember})*\}$`);

/** Compares a prefix, as the limited verification algorithm of WebAuthn does. */
function isStandardClientData(text: string, challenge: string, origin: string): boolean {
  const prefix = `{"type":"webauthn.get","challenge":"${challenge}","origin":"${origin}"`;
  const rest = text.slice(prefix.length);
  return text.startsWith(prefix) && (rest === "}" || rest === ',"crossOrigin":false}' || rest.startsWith(',"crossOrigin":false,'));
}

/** Accepts the standard serialization, or a flat object with the same values. No JSON parser decides the result. */
function checkClientData(clientData: Buffer, message: Buffer, origin: string): void {
  const text = clientData.toString("latin1");
  const challenge = hashBytes(message).toString("base64url");
  if (isStandardClientData(text, challenge, origin)) return;
  ensure(flatObject.test(text), "the passkey's client data is neither in the standard serialization nor a flat object");
  const values = new Map<string, string>();
  for (const [, key = "", value = ""] of text.matchAll(new RegExp(flatMember, "g"))) {
    ensure(!values.has(key), "the passkey's client data has a key twice");
    values.set(key, value.replaceAll("\\/", "/"));
  }
  const isExpected = values.get("type") === '"webauthn.get"' && values.get("challenge") === `"${challenge}"` && values.get("origin") === `"${origin}"`;
  ensure(isExpected, "the passkey signed another type, challenge or origin");
  ensure((values.get("crossOrigin") ?? "false") === "false" && !values.has("topOrigin"), "the passkey signed in a frame of another origin");
}

/** Checks the assertion of a FIDO key or a passkey, and returns the bytes that the authenticator has signed. */
function checkAssertion(key: PrincipalKey, message: Buffer, { authenticatorData, clientData }: NonNullable<Request["assertion"]>): Buffer {
  const relyingPartyId = key.form === "passkey" ? /^https?:\/\/([^:]*)/.exec(key.scope)?.[1] ?? "" : key.scope;
  ensure(authenticatorData.subarray(0, 32).equals(hashBytes(relyingPartyId)), "the authenticator signed for another relying party");
  const flags = authenticatorData.readUint8(32);
  ensure(flags & userPresentFlag, "the authenticator signed without a touch");
  if (key.form === "fido") {
    ensure(clientData.length === 0, "the signature of a FIDO key has client data");
    return concatBytes(authenticatorData, hashBytes(message));
  }
  ensure(flags & userVerifiedFlag, "the passkey signed without verifying its user");
  checkClientData(clientData, message, key.scope);
  return concatBytes(authenticatorData, hashBytes(clientData));
}

/** Throws InvalidError unless `key` has signed `request` for the council `councilId`. */
export function verifyRequestSignature(request: Request, councilId: Buffer, key: PrincipalKey): void {
  const keyId = hashBytes("bulwark/key-id/v1\0", Uint8Array.of(key.algorithm), key.point, key.scope).readUint32BE();
  ensure(request.keyId === keyId, "the request names another key");
  ensure((request.assertion === undefined) === (key.form === "plain"), "only the signature of a FIDO key or a passkey has an assertion, and it must");
  const message = concatBytes("bulwark/request/v1\0", councilId, request.unsignedBytes);
  const signed = request.assertion ? checkAssertion(key, message, request.assertion) : message;
  const isValid = key.isP256 ? p256.verify(request.signature, signed, key.point, { lowS: false }) : verifySignature(key.point, signed, request.signature);
  ensure(isValid, "the request's signature is invalid");
}

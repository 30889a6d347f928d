import { readFileSync } from "node:fs";
import { parseArgs } from "node:util";
import { ensure } from "./bytes.js";
import { verifyCertificate } from "./certificate.js";
import { parseCouncil } from "./council.js";
import { checkEntry, parseEntry } from "./entry.js";
import { defaultMaxPinAgeMilliseconds, loadCouncil } from "./pin.js";
import { formatId } from "./request.js";
import { parsePrincipalKey, verifyRequestSignature } from "./signer.js";
import { checkUse } from "./use.js";

const usage = "usage: cli.js verify [--action ACTION] [--resource RESOURCE] [--signer-key FILE] [--use-of APPROVAL_CERT] [--max-pin-age DURATION] [--membership HASH] COUNCIL_JSON CERT";
const exitCodes = { approved: 0, invalid: 1, accepted: 0, usage: 2, denied: 3, pending: 5 };

function parseMaxPinAge(text: string | undefined): number {
  if (text === undefined) return defaultMaxPinAgeMilliseconds;
  const match = /^([1-9][0-9]*)([hms])$/.exec(text);
  if (!match) throw new Error(`--max-pin-age is ${JSON.stringify(text)}, expected a positive whole number and h, m or s`);
  return Number(match[1]) * { h: 3_600_000, m: 60_000, s: 1000 }[match[2] as "h" | "m" | "s"];
}

/** The hash of the latest membership replaces the limit on the file's age. */
function loadNamedCouncil(path: string, membershipHash: string) {
  const council = parseCouncil(readFileSync(path));
  ensure(council.latestMembership.hash.toString("hex") === membershipHash.toLowerCase(), `--membership ${membershipHash} is not the hash of the last membership in ${path}`);
  return council;
}

function parseCommand(args: string[]) {
  const text = { type: "string" } as const;
  const options = { action: text, resource: text, "signer-key": text, "use-of": text, "max-pin-age": text, membership: text };
  const { values, positionals, tokens } = parseArgs({ args, options, allowPositionals: true, tokens: true });
  for (const [name, value] of Object.entries(values)) {
    if (tokens.some((token) => token.kind === "option" && token.name === name && token.value !== value)) throw new Error(`--${name} has two values`);
    if (value === "") throw new Error(`--${name} is empty`);
  }
  const [command, councilPath, certificatePath, ...rest] = positionals;
  if (command !== "verify" || !councilPath || !certificatePath || rest.length > 0) throw new Error("expected verify and two files");
  if (values["use-of"] && (values.action || values.resource)) throw new Error("--use-of excludes --action and --resource; verify the approval for those");
  return { ...values, maxPinAge: parseMaxPinAge(values["max-pin-age"]), councilPath, certificatePath };
}

function verifyFile({ councilPath, certificatePath, "signer-key": keyPath, "use-of": approvalPath, maxPinAge, membership, action, resource }: ReturnType<typeof parseCommand>): number {
  const council = membership ? loadNamedCouncil(councilPath, membership) : loadCouncil(councilPath, maxPinAge);
  const certificate = verifyCertificate(council, readFileSync(certificatePath));
  const entry = parseEntry(certificate.entry);
  const outcome = approvalPath
    ? checkUse(entry, verifyCertificate(council, readFileSync(approvalPath)))
    : checkEntry(entry, { action, resource, time: BigInt(Date.now()) * 1000n });
  if (keyPath) {
    ensure(entry.request, "the entry has no request, so no principal has signed it");
    verifyRequestSignature(entry.request, council.id, parsePrincipalKey(readFileSync(keyPath, "utf8")));
  }
  const id = entry.request && formatId(entry.request.id);
  const report = entry.request?.report;
  const result = report && { result: report.hasSucceeded ? "succeeded" : "failed", exit_code: report.exitCode };
  console.log(JSON.stringify({ id, index: Number(certificate.index), kind: approvalPath && entry.request?.kind, outcome, ...result, signer_count: certificate.signerCount }));
  if (!approvalPath) console.error("Revocation and use were not checked.");
  return exitCodes[outcome];
}

let command;
try {
  command = parseCommand(process.argv.slice(2));
  process.exitCode = verifyFile(command);
} catch (error) {
  console.error(`error: ${error instanceof Error ? error.message : String(error)}`);
  if (!command) console.error(usage);
  process.exitCode = command ? exitCodes.invalid : exitCodes.usage;
}

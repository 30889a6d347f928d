// Runs a council on loopback and compares this verifier with `bulwark verify`.
import assert from "node:assert/strict";
import { execFileSync, spawn, spawnSync, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { concatBytes, InvalidError } from "../src/bytes.js";
import { verifyCertificate } from "../src/certificate.js";
import { parseCouncil } from "../src/council.js";
import { loadCouncil } from "../src/pin.js";

const repositoryRoot = fileURLToPath(new URL("../../../..", import.meta.url));
const cliPath = fileURLToPath(new URL("../src/cli.js", import.meta.url));
const directory = mkdtempSync(join(tmpdir(), "bulwark-verifier-"));
const binaryPath = join(directory, "bulwark");
const councilPath = join(directory, "council/council.json");
const certificatePath = join(directory, "certificate");
const floodgateFlags = ["--action", "floodgate.open", "--resource", "floodgate/north/0001"];
let councilProcess: ChildProcess | undefined;

function runBulwark(...args: string[]) {
  return spawnSync(binaryPath, [...args, "--council", councilPath, "--json"], { encoding: "utf8" });
}

function obtainCertificate(principal: string, ...args: string[]): Buffer {
  const { status, stderr } = runBulwark(...args, "--key", join(directory, "council/keys", principal), "--timeout", "60s", "--out", certificatePath);
  assert.ok(status === 0 || status === 3 || status === 5, `bulwark ${args[0]} exited with ${status}: ${stderr}`);
  return readFileSync(certificatePath);
}

function assertVerifiersAgree(certificate: Buffer, expectedCode: number, ...flags: string[]): void {
  writeFileSync(certificatePath, certificate);
  const goResult = runBulwark("verify", ...flags, certificatePath);
  const result = spawnSync(process.execPath, [cliPath, "verify", ...flags, councilPath, certificatePath], { encoding: "utf8" });
  assert.deepEqual([result.status, goResult.status], [expectedCode, expectedCode], result.stderr + goResult.stderr);
  if (expectedCode === 1 || expectedCode === 2) return;
  const { id, index, outcome, signer_count } = JSON.parse(goResult.stdout);
  assert.deepEqual(JSON.parse(result.stdout), { id, index, outcome, signer_count });
}

before(async () => {
  execFileSync("go", ["build", "-o", binaryPath, "./cmd/bulwark"], { cwd: repositoryRoot, stdio: "inherit" });
  const child = spawn(binaryPath, ["dev", "--dir", join(directory, "council"), "--members", "7"], { stdio: ["ignore", "pipe", "inherit"] });
  councilProcess = child;
  for await (const line of createInterface({ input: child.stdout })) {
    if (line.startsWith("ready")) return;
  }
  assert.fail("bulwark dev exited before it was ready");
});

after(async () => {
  if (councilProcess?.kill()) await once(councilProcess, "exit");
  rmSync(directory, { recursive: true });
});

test("approval", () => {
  const approval = obtainCertificate("eng-0000", "request", ...floodgateFlags, "--context", "percent=20");
  assertVerifiersAgree(approval, 0, ...floodgateFlags);
  assertVerifiersAgree(approval, 1, "--action", "floodgate.close");
  assertVerifiersAgree(approval, 1, "--resource", "floodgate/north/0002");
  assertVerifiersAgree(approval, 2, "--unknown-flag");
  assertVerifiersAgree(approval.subarray(0, -1), 1);
  assertVerifiersAgree(concatBytes(approval, "\0"), 1);
});

test("forms of the council file and of the flags", (context) => {
  const approval = obtainCertificate("eng-0000", "request", ...floodgateFlags, "--context", "percent=20");
  assertVerifiersAgree(approval, 0, ...floodgateFlags, "--action", "floodgate.open");
  assertVerifiersAgree(approval, 2, "--action", "floodgate.close", ...floodgateFlags);
  assertVerifiersAgree(approval, 2, "--action", "");
  const original = readFileSync(councilPath, "utf8");
  context.after(() => writeFileSync(councilPath, original));
  const utf16 = Buffer.from(`\uFEFF${original}`, "utf16le");
  const forms: [string | Buffer, number][] = [
    [utf16, 0],
    [Buffer.from(utf16).swap16(), 0],
    [original.replace("{", '{"transitions": null,'), 0],
    [original.replace("{", '{"Transitions": [],'), 1],
    [original.replace("{", '{"version": 1,'), 1],
    [original.replace('"site"', '"Site"'), 1],
    [original.replace('"id": 0,', ""), 1],
    [original.replace('"sequence": 0', '"sequence": null'), 1],
  ];
  for (const [contents, expectedCode] of forms) {
    writeFileSync(councilPath, contents);
    assertVerifiersAgree(approval, expectedCode);
  }
});

test("age of the council file", async (context) => {
  obtainCertificate("eng-0000", "request", ...floodgateFlags, "--context", "percent=20");
  const verifyFile = (...flags: string[]) => spawnSync(process.execPath, [cliPath, "verify", ...flags, councilPath, certificatePath]).status;
  const hash = JSON.parse(runBulwark("council", "show").stdout).membership_hash;
  await setTimeout(1100);
  assert.deepEqual([verifyFile("--max-pin-age", "1s"), verifyFile("--max-pin-age", "1h"), verifyFile("--max-pin-age", "1")], [1, 0, 2]);
  assert.deepEqual([verifyFile("--max-pin-age", "1s", "--membership", hash), verifyFile("--membership", "0".repeat(64))], [0, 1]);

  const dayMilliseconds = 86_400_000;
  const now = Date.now() + 31 * dayMilliseconds;
  context.mock.method(Date, "now", () => now);
  context.after(() => rmSync(`${councilPath}.confirmed`));
  assert.throws(() => loadCouncil(councilPath), /stale pin/);
  const writeConfirmation = (membership_hash: string, time: number) => writeFileSync(`${councilPath}.confirmed`, JSON.stringify({ membership_hash, time: new Date(time) }));
  for (const [membershipHash, time] of [[hash, now + dayMilliseconds], ["0".repeat(64), now]] as const) {
    writeConfirmation(membershipHash, time);
    assert.throws(() => loadCouncil(councilPath), /stale pin/);
  }
  writeConfirmation(hash, now - 29 * dayMilliseconds);
  loadCouncil(councilPath);
});

test("the request's own signature", () => {
  obtainCertificate("eng-0000", "request", ...floodgateFlags, "--context", "percent=20");
  for (const [principal, expectedCode] of [["eng-0000", 0], ["eng-0001", 1]] as const) {
    const keyPath = join(directory, `council/keys/${principal}.pub`);
    const { status, stderr } = spawnSync(process.execPath, [cliPath, "verify", "--signer-key", keyPath, councilPath, certificatePath], { encoding: "utf8" });
    assert.equal(status, expectedCode, stderr);
  }
});

test("denial", () => {
  const denial = obtainCertificate("eng-0000", "request", ...floodgateFlags, "--context", "percent=120");
  assertVerifiersAgree(denial, 3);
  assertVerifiersAgree(denial, 1, "--action", "floodgate.close");
});

test("pending request", () => {
  assertVerifiersAgree(obtainCertificate("eng-0000", "request", "--action", "firmware.push", "--resource", "rtu/north/0001"), 5);
});

test("a redemption is not an approval", () => {
  obtainCertificate("eng-0001", "request", ...floodgateFlags, "--context", "percent=20");
  assertVerifiersAgree(obtainCertificate("device-0", "redeem", certificatePath), 1);
});

test("a use cites its approval", () => {
  const [approvalPath, otherPath] = [join(directory, "approval"), join(directory, "other")];
  const verifyUse = (path: string) => spawnSync(process.execPath, [cliPath, "verify", "--use-of", path, councilPath, certificatePath]).status;
  for (const path of [approvalPath, otherPath]) writeFileSync(path, obtainCertificate("eng-0001", "request", ...floodgateFlags, "--context", "percent=20"));
  assert.equal(verifyUse(approvalPath), 1);
  assert.ok(obtainCertificate("device-0", "redeem", approvalPath).includes("BWCI"));
  assert.deepEqual([verifyUse(approvalPath), verifyUse(otherPath)], [0, 1]);
  obtainCertificate("device-0", "redeem", approvalPath);
  assert.equal(verifyUse(approvalPath), 3);
  obtainCertificate("device-0", "redeem", "--result-follows", otherPath);
  const { index } = JSON.parse(spawnSync(process.execPath, [cliPath, "verify", "--use-of", otherPath, councilPath, certificatePath]).stdout.toString());
  obtainCertificate("device-0", "result", "--redemption", String(index), "--exit-code", "2", otherPath);
  assert.deepEqual([verifyUse(otherPath), verifyUse(approvalPath)], [0, 1]);
});

test("approval for a later window", () => {
  for (const [offsetMilliseconds, expectedCode] of [[3_600_000, 1], [-1000, 0]] as const) {
    const start = new Date(Date.now() + offsetMilliseconds).toISOString();
    assertVerifiersAgree(obtainCertificate("eng-0002", "request", ...floodgateFlags, "--context", "percent=20", "--not-before", start), expectedCode);
  }
});

test("expired approval", async () => {
  const approval = obtainCertificate("eng-0002", "request", ...floodgateFlags, "--context", "percent=20", "--validity", "1s");
  await setTimeout(1500);
  assertVerifiersAgree(approval, 1);
});

for (const percent of [20, 120]) {
  test(`every altered byte is rejected, percent=${percent}`, () => {
    const council = parseCouncil(readFileSync(councilPath));
    const certificate = obtainCertificate("eng-0000", "request", ...floodgateFlags, "--context", `percent=${percent}`);
    verifyCertificate(council, certificate);
    for (const [offset, byte] of certificate.entries()) {
      const altered = Buffer.from(certificate);
      altered[offset] = byte ^ (1 << offset % 8);
      assert.throws(() => verifyCertificate(council, altered), InvalidError, `offset ${offset}`);
      if (offset % 97 === 0) assertVerifiersAgree(altered, 1);
    }
  });
}

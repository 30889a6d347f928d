import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { concatBytes, InvalidError } from "../src/bytes.js";
import { verifyCertificate } from "../src/certificate.js";
import { parseCouncil } from "../src/council.js";
import { isRegistrable, verifySignature } from "../src/ed25519.js";
import { checkEntry, parseEntry } from "../src/entry.js";
import { formatId, type Value } from "../src/request.js";
import { checkUse } from "../src/use.js";

const loadVectors = (name: string) => JSON.parse(readFileSync(new URL(`../../../../docs/${name}`, import.meta.url), "utf8"));
const decodeHex = (text: string) => Buffer.from(text, "hex");
const vectors = loadVectors("test-vectors.json");
const { entries } = loadVectors("test-vectors-entries.json");

function convertToJson(value: Value): unknown {
  if (value instanceof Map) return Object.fromEntries([...value].map(([name, field]) => [name, convertToJson(field)]));
  if (Array.isArray(value)) return value.map(convertToJson);
  return typeof value === "bigint" ? Number(value) : value;
}

for (const vector of vectors.certificates) {
  test(`certificate: ${vector.name}`, () => {
    const council = parseCouncil(Buffer.from(JSON.stringify(vectors.councils[vector.council])));
    const verifyVector = () => verifyCertificate(council, decodeHex(vector.certificate));
    if (!vector.valid) return assert.throws(verifyVector, InvalidError);
    const { entry, index } = verifyVector();
    assert.deepEqual([entry.toString("hex"), index], [vector.entry, BigInt(vector.index ?? 0)]);
  });
}

for (const { name, key, message, signature, valid } of vectors.signatures) {
  test(`signature: ${name}`, () => assert.equal(verifySignature(decodeHex(key), decodeHex(message), decodeHex(signature)), valid));
}

for (const { key, registrable } of vectors.keys) {
  test(`key: ${key}`, () => assert.equal(isRegistrable(decodeHex(key)), registrable));
}

test("all 196 pairs of small-order points are valid under ZIP-215", () => {
  assert.equal(vectors.small_order_points.length, 14);
  for (const key of vectors.small_order_points) {
    for (const r of vectors.small_order_points) {
      assert.ok(verifySignature(decodeHex(key), Buffer.from("Zcash"), concatBytes(decodeHex(r), Buffer.alloc(32))), `A ${key}, R ${r}`);
    }
  }
});

for (const vector of entries) {
  test(`entry: ${vector.name}`, () => {
    if (!vector.valid) return assert.throws(() => parseEntry(decodeHex(vector.entry)), InvalidError);
    const { kind, time, request, decision } = parseEntry(decodeHex(vector.entry));
    const expected = vector.fields;
    assert.deepEqual([kind, time], [expected.kind, BigInt(expected.time_us)]);
    assert.equal(decision?.outcome === "approved", vector.is_approval ?? false);
    assert.deepEqual([request?.requestKey.toString("hex"), request?.digest.toString("hex")], [vector.request_key, vector.digest]);
    if (!request) return;
    assert.deepEqual(
      [request.kind, formatId(request.id), request.principal, request.keyId, request.action, request.resource, request.resources],
      ["kind", "id", "principal", "key_id", "action", "resource", "resources"].map((name) => expected.request[name]));
    assert.deepEqual(convertToJson(request.context ?? new Map()), expected.request.context ?? {});
    assert.deepEqual(
      [decision.outcome, decision.reason, decision.validitySeconds, decision.policyIds, decision.reviewers],
      [expected.decision.outcome, expected.decision.reason, expected.decision.validity_seconds ?? 0,
        expected.decision.policy_ids ?? [], expected.decision.reviewers ?? []]);
    assert.deepEqual([decision.attempts, decision.requirements], [expected.decision.attempts ?? 0, expected.decision.requirements ?? []]);
    assert.deepEqual(decision.acknowledgment, expected.decision.acknowledgment_term);
    const report = expected.request.report;
    assert.deepEqual(request.report, report && {
      redemptionIndex: BigInt(report.redemption_index), isBreakGlass: report.approved_break_glass ?? false, hasSucceeded: report.succeeded, exitCode: report.exit_code,
    });
  });
}

test("an approval expires at the end of its use window", () => {
  const entry = parseEntry(decodeHex(entries[0].entry));
  const expiry = entry.time + 900_000_000n;
  assert.equal(checkEntry(entry, { time: expiry - 1n }), "approved");
  assert.throws(() => checkEntry(entry, { time: expiry }), /expired/);
  assert.throws(() => checkEntry(entry, { time: entry.time - 60_000_001n }), /in the future/);
});

test("a fleet approval covers exactly its resources", () => {
  const entry = parseEntry(decodeHex(entries.find((vector: { name: string }) => vector.name === "fleet approval").entry));
  assert.equal(checkEntry(entry, { resource: "rtu/süd/ö", time: entry.time }), "approved");
  for (const resource of ["", "rtu", "rtu/süd/ü"]) assert.throws(() => checkEntry(entry, { resource, time: entry.time }), /another resource/);
});

test("a citation names exactly one leaf", () => {
  const use = parseEntry(decodeHex(entries.find((vector: { name: string }) => vector.name === "redemption with a citation").entry));
  const approval = { entry: decodeHex(entries[0].entry), index: 7n };
  assert.equal(checkUse(use, approval), "accepted");
  assert.throws(() => checkUse(use, { ...approval, index: 8n }), /another leaf/);
  assert.throws(() => checkUse({ ...use, time: use.time + 900_000_000n }, approval), /expiry/);
});

test("a result leaves no attempt that its approval lacks", () => {
  const findEntry = (name: string) => decodeHex(entries.find((vector: { name: string }) => vector.name === name).entry);
  const result = parseEntry(findEntry("failure that leaves attempts"));
  assert.equal(checkUse(result, { entry: findEntry("approval with attempts"), index: 7n }), "accepted");
  assert.throws(() => checkUse(result, { entry: findEntry("approval"), index: 7n }), /leaves attempts/);
  assert.throws(() => checkUse(result, { entry: findEntry("approval with attempts"), index: 6n }), /not of a redemption/);
});

test("an acknowledgment needs a second principal", () => {
  const findEntry = (name: string) => decodeHex(entries.find((vector: { name: string }) => vector.name === name).entry);
  const approval = { entry: findEntry("break-glass that needs an acknowledgment"), index: 7n };
  assert.throws(() => checkUse(parseEntry(findEntry("acknowledgment")), approval), /their own/);
  const another = Buffer.from(findEntry("acknowledgment").toString("latin1").replace("eng-0000", "eng-0001"), "latin1");
  assert.equal(checkUse(parseEntry(another), approval), "accepted");
});

test("council file", () => {
  const text = JSON.stringify(vectors.councils.small);
  assert.equal(parseCouncil(Buffer.from(`\uFEFF${text}`)).id.toString("hex"), vectors.councils.small.council_id);
  for (const [original, replacement] of [
    ['"version":1', '"version":2'],
    ['"version":1', '"version":1,"comment":""'],
    ['"version":1', '"version":1,"__proto__":{}'],
    ['"version":1', '"version":1,"transitions":["?"]'],
    ['"log_size":1', '"log_size":1.5'],
    ['"id":3', '"id":259'],
    ["127.0.0.1:7000", "127.0.0.2:7000"],
  ] as const) {
    assert.throws(() => parseCouncil(Buffer.from(text.replace(original, replacement))), InvalidError, replacement);
  }
});

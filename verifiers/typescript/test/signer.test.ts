import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { InvalidError, parseExactly } from "../src/bytes.js";
import { readRequest } from "../src/request.js";
import { parsePrincipalKey, verifyRequestSignature } from "../src/signer.js";

const { council_id, requests } = JSON.parse(readFileSync(new URL("../../../../docs/test-vectors-signatures.json", import.meta.url), "utf8"));

for (const { name, key, request, digest, valid } of requests) {
  test(`request signature: ${name}`, () => {
    const verifyVector = () => {
      const parsed = parseExactly(Buffer.from(request, "hex"), readRequest);
      assert.equal(parsed.digest.toString("hex"), digest);
      verifyRequestSignature(parsed, Buffer.from(council_id, "hex"), parsePrincipalKey(key));
    };
    if (valid) verifyVector();
    else assert.throws(verifyVector, InvalidError);
  });
}

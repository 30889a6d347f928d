# A policy saved in NFD forbade nothing

**Found by** a model that read the policy check.

**Symptom.** A `forbid` on a name with a decomposed accent looked right, and matched no request with the composed name. No command reported it.

**Cause.** Strings compare byte for byte. An [import](../commands/import-normalizes-names.md) refused such a name, and a policy did not.

**Fix.** `policy check` reports each string literal that is not in NFC, with its line, and the commands that install a policy refuse it. Converting it would break an inventory that has decomposed names,
which a policy can still name with `\u{...}` escapes. No decision changes.

**Test.** `TestDecomposedStringIsAProblemUnlessItIsEscaped`.

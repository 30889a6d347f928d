# A leader that signed two cuts for one height left no proof

**Found by** a model that tested the documented limits.

**Symptom.** The leader was replaced, and could lead again in its next turn.

**Cause.** A cut is signed without an fsync, so an honest leader could sign a second one after a restart. Its signature was therefore no evidence.

**Fix.** No process leads a view in which an earlier one may have, and a cut is signed as a statement that can conflict. See [the design](../../cuts-as-evidence.md).

**Test.** `TestLeaderWithTwoCutsForOneHeightIsConvicted`.

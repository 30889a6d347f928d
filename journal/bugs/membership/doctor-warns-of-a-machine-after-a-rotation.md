# Under a legal hold, `doctor` warned of a removed machine after a rotation

**Found by** a model that rotated keys after a deletion.

**Symptom.** The runbook waits for `ok` for `removal` before `prune-keys`. That never came while a hold covered expired entries, although no machine had left.

**Cause.** `QualifyRemoval` did not ask whether any machine had left.

**Fix.** It keeps the `ok` if every earlier transport key is still on a member's machine. A pruned key cannot be told from a replaced machine, so the warning returns after `prune-keys`, and the runbook accepts it.

**Test.** `TestNoDiskIsReleasedWhileExpiredEntriesAreKept`.

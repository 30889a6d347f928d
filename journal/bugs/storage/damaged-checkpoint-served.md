# A member served a stored checkpoint with a damaged line

**Found by** random failures of `TestPromises`: 4 of 60 runs reported that a cosignature in member 2's checkpoint was invalid.

**Cause.** The test flips bits on that member's disk just after a key rotation. `File.Load` used `VerifyCheckpoint`, which skips the lines
of retired and unknown keys. In the three records that were examined, the invalid line was that of the one rotated key.

**Fix.** `Load` verifies every line under the membership that signed the note.

**Test.** `TestFileLoadsNoNoteWithDamageInALineThatTheQuorumDoesNotNeed`.

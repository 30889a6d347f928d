# An unreadable sector made a member exit at every start

**Found by** a model that tested the storage.

**Symptom.** EIO from `log/tail` or `snapshot` ended each start, although a flipped bit in the same file was repaired.

**Cause.** Only the reads of segments took EIO for damage.

**Fix.** `disk.IsUnreadable` classifies the error for the tail, the snapshot, the seals and the opening of a segment.

**Test.** `TestUnreadableFileIsTreatedAsDamaged`.

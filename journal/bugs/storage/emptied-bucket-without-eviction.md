# Without `retention_days`, nobody noticed an emptied bucket

**Found by** a model that tested the fifth release.

**Symptom.** 120 s after the bucket was emptied it had none of 3 segments, no member had counted a failure, and `bulwark_unarchived_segments` was 0.

**Cause.** Only the objects of evicted segments were listed again. The scrub found the others one at a time, over 30 days.

**Fix.** Each pass of the archiver lists one page for the objects of local segments, and the whole archive after a loss. The snapshots are listed once an hour.
A removed machine would then have undone each deletion of the members within seconds, so a machine that is not current does not upload a missing start that a retention may have ended.

**Cost.** One more listing request every 20 s.

**Tests.** `TestLostObjectsAreNoticedWithoutEvictedSegments` and `TestRemovedMachineDoesNotUndoADeletionInTheArchive`.

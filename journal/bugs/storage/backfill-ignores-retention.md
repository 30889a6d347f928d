# A backfill filled a disk that was sized for the retention

**Found by** a model that tested the storage.

**Symptom.** A member with a new disk restored two expired segments for each that it evicted, and once ran out of space.

**Cause.** The repair knew nothing of the retention.

**Fix.** `Archiver.CanRestore` holds back an expired segment while two await eviction. If the last pass could not evict, the backfill goes on while 8
GiB are free, so a failed archive does not keep a member from its history.

**Cost.** The backfill of expired segments proceeds at the archiver's pace, about two segments in 30 s.

**Test.** `TestBackfillOfExpiredSegmentsWaitsForEviction`.

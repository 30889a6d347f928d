# A member whose bucket was gone counted as a whole log

**Found by** a model that tested the runbooks.

**Symptom.** `doctor` passed, and "Lost disk" on the one member without a retention deleted the last copy of a million entries.

**Cause.** A pass made no request once every segment was archived, and a failed listing reported no damage.

**Fix.** Each pass looks for the oldest evicted object. A missing bucket makes every evicted segment a gap, which peers repair.

**Open.** A member whose `archive.json` was removed, or whose archive is unreachable, still counts as whole. **Cost.** One listing every 20 s.

**Test.** `TestDeletedBucketMakesEveryEvictedSegmentAGap`.

# After a deletion on a quiet council, a new member never caught up

**Found by** a model that tested the fifth release.

**Symptom.** It stayed `syncing` with an empty log, and repeated `heights [880419, 892030] of a retired membership: no peer served the data`.

**Cause.** It authenticated the blocks before a membership change in ranges of a fixed length. The last range began in the previous segment, which every peer had deleted, and failed as a whole.

**Fix.** A range ends at the start of its segment, which the source names and the frames confirm. So one peer never needs two adjacent segments either. That costs one round trip for each range.

**Tests.** `TestSnapshotStartNeedsNoSegmentBeforeThatOfAMembershipChange`.

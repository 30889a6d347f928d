# `audit mirror` counted deleted entries as held

**Found by** a model that mirrored a log after a deletion.

**Symptom.** A mirror with 3,572,088 entries was said to hold 4,600,506.

**Cause.** The message printed the log's size.

**Fix.** After a deletion it gives the count, the first index and the log's size. In JSON, `entry_count` is still the size that belongs to `root`, beside `retained_from_index`.

**Test.** `TestMirrorCountsOnlyTheEntriesThatItHolds`.

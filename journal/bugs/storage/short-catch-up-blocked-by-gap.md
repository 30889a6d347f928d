# A member stayed `syncing` while one old segment was unavailable

**Found by** a model that tested the storage.

**Symptom.** A member with an empty disk never rejoined a council of 2.1 million entries during an outage of the archive, although it did with a longer log.

**Cause.** Only the distance chose between the download of every block and a snapshot start.

**Fix.** After a round in which no peer served the next block, the member takes a snapshot from a later segment, and leaves the gap to the backfill.
It keeps its state if the snapshot would need the same block.

**Test.** `TestShortCatchUpSkipsASegmentThatNoPeerServes`.

# An object that a read found missing was not uploaded again

**Found by** a model that tested the storage.

**Symptom.** With a raised retention, members restored the segment from a peer and left the gap in the archive. No metric showed it. In an emptied
bucket, only the object that was read came back.

**Cause.** The store's report never reached the archiver, which uploaded again only as a side effect of the next eviction.

**Fix.** Each pass takes the store's reports, counts a failure, lists the bucket again and replaces a damaged object. An evicted segment that the
listing lacks is reported for repair too.

**Test.** `TestEmptiedBucketIsFilledAgainWithoutARetention`.

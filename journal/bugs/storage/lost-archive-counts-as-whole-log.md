# A member whose archive was gone counted as a whole log

**Found by** a model that tested the runbooks.

**Symptom.** `doctor` passed, and "Lost disk" on the one member without a retention deleted the last copy of a million entries.

**Cause.** An evicted segment counted as present until a request proved its object missing. A member without `archive.json` made no request, and a failed one proved nothing.

**Fix.** Each pass looks for the oldest evicted object, and a missing bucket makes every evicted segment a gap, which peers repair. That left the other two cases open.
Now evicted entries count as missing unless the last read of one byte of that object succeeded. They use the existing field of the status, so earlier commands see them too.
An outage starts no backfill, since the disk is sized for the retention. `member inspect` reports evicted entries.

**Cost.** Two listings and one read every 20 s. During an outage of the archive, a replacement needs f + 1 members without a retention, or `--force`.

**Tests.** `TestDeletedBucketMakesEveryEvictedSegmentAGap` and `TestEvictedEntriesCountOnlyWhileTheArchiveServesThem`.

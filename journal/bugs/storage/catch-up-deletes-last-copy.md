# A snapshot start deleted the member's incomplete segment

**Found by** a model that tested the storage (`storage/catch_up_deletes_last_copy`).

**Symptom.** A member without a retention stopped 610,000 entries into a segment. Its peers evicted that segment, and the archive lost it. At its next start the member deleted its part, which was the last copy.

**Cause.** `AppendAfterGap` removed `active` and replaced `tail`, and relied on a later backfill.

**Fix.** It moves their frames to `partial-HEIGHT`, which is deleted once that segment has been restored and verified.

**What failed.** Without a sync of the directory between the rename and the new `active`, a power loss still lost the file. The crash test found that.

**Cost.** Up to one segment of disk space until the backfill reaches it, and a few fsyncs in a snapshot start. A crash at either step can leave a file that is no longer needed.

**Serving the file.** At first nothing read it. A read of frames in a gap now uses it, up to its first damaged frame, with an index that the first such read builds.
It is not sealed as a short segment, because peers and the archive rely on equal boundaries. So the segment stays a gap, and has no tiles or lookups by ID.
A peer that repairs the lost segment downloads these frames in vain, and does so in each round if it has other gaps too.

**Tests.** `TestSnapshotStartDeletesNoBlock`, `TestPartialSegmentIsServed` and `TestPartialSegmentStaysUntilItsOwnIsRestored`.

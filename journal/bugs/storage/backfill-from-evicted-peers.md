# A backfill from peers that had evicted the segment never ended

**Found by** a model that tested the storage.

**Symptom.** With 6 ms for each archive request, every download timed out and began again.

**Cause.** A peer fetched each evicted frame with about 17 sequential requests, far below the rate that the receiver demands.

**Fix.** `frameStream` requests the rest of the segment at the second consecutive frame. Scans, replays and repairs all use it. The receiver also
[resumes and keeps its relaxed limits](backfill-slow-link.md).

**Test.** `TestScanOfAnEvictedSegmentStreamsItsFrames`.

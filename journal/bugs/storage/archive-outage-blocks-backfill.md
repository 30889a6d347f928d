# An archive outage blocked a backfill below an evicted segment

**Found by** a model that tested the runbooks.

**Symptom.** A member downloaded one segment again and again, 890 MB in 75 s, and kept its gap.

**Cause.** The frame that authenticates a download was read only from the archive, and only afterwards.

**Fix.** A restoration first fetches that frame from its source and checks it against the local index. The archive is the fallback.

**Test.** `TestBackfillBelowAnEvictedSegmentNeedsNoArchive`, and `test/cases/runbooks/archive_outage_blocks_backfill.py`.

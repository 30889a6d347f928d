# An archive outage blocks a backfill below an evicted segment

Found by a model that tested the runbooks. Open: time ran out before a fix was attempted.

**Cause.** The frame that authenticates a download is read only from the archive.

**Test.** The expected failure `TestBackfillBelowAnEvictedSegmentNeedsNoArchive`, and `test/cases/runbooks/archive_outage_blocks_backfill.py`.

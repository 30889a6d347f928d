# A member whose bucket or archive.json is gone counts as a whole log

Found by a model that tested the runbooks. Open: time ran out before a fix was attempted.

**Cause.** Neither a failed listing nor an absent archive makes an evicted segment a gap.

**Test.** `test/cases/runbooks/lost_archive_counts_as_whole_log.py`.

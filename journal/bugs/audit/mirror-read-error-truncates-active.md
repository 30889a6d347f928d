# A read error made `audit mirror` truncate its active file

**Found by** a model that tested the storage (`storage/mirror_read_error_truncates_active`).

**Symptom.** After one run with EIO, an intact `active` of 4.7 MB was empty. It had been the last whole copy. One flipped bit also deleted every intact frame after it.

**Cause.** `NewCopyWriter`, `ReadActiveBounds` and `TruncateCopy` took any error for the end of the file, which was truncated before a source had supplied a replacement.

**Fix.** A failed read ends the run, and the file stays. After damage, the rest of the file moves to `damaged-N`, which the next update that reaches the tip deletes.

**Cost.** A bad sector in `active` stops the mirror until the operator moves the file away, as the error says.
As with a damaged sealed segment, the repair does not use the intact frames that it keeps.

**Tests.** `TestReadErrorIsNotTheEndOfACopy`, `TestTruncateCopyKeepsTheFramesAfterDamage` and `TestFailedRepairOfActiveFileKeepsItsIntactFrames`.

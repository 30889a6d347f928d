# A backfill below 2 MiB/s never ended

**Found by** a model that tested the storage.

**Symptom.** At 1.5 MiB/s a member transferred 230 MiB and restored nothing.

**Cause.** Each call of `Repair` began with the strictest limits and made two attempts for each peer, and each attempt discarded what it had received.

**Fix.** The member keeps one client until its log is whole. `Restore` keeps the verified frames after a failed read, and the next source continues
from them. A failed verification discards them, since the earlier source may have been the liar.

**Test.** `TestRepairKeepsItsRelaxedLimits` and `TestBackfillResumesAfterEachBrokenConnection`.

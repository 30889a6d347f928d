# One object that could not be deleted kept every later one in the archive

**Found by** a model that tested the fifth release.

**Symptom.** Each pass sent a DELETE for the same locked object and stopped. The error did not name it.

**Cause.** The loop ended at the first error, and the schedule took no later start before the earlier one was done.

**Fix.** A refused object is skipped and named, and the schedule moves on. A pass ends after 64 refusals, and the next starts with the objects that were refused least often.

**Tests.** `TestLockedObjectDelaysNoOtherDeletion`.

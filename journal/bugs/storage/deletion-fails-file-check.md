# A deletion during the check of the segment files kept the log from counting as whole

**Found by** a model that tested the fifth release.

**Symptom.** By reading: after a start with over 64 segments, `bulwark_log_missing_entries` would stay above 0 until the next restart.

**Cause.** `CheckFiles` took a deleted segment for a failure, and kept its list.

**Fix.** A deleted segment needs no check.

**Tests.** `TestDeletionDoesNotFailTheCheckOfTheFiles`.

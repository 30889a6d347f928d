# After an upgrade, `stale pin` gave a wrong reason, and the runbook lacked the remedy

**Found by** a model that tested the confirmation of memberships.

**How it showed.** Just after a `council update` of the earlier release, the new `exec` refused, and reported the membership's age as the time since the last confirmation.

**Cause.** The earlier release recorded a confirmation only as the file's modification time, which no longer counts because a copy renews it.

**Fix.** The upgrade still costs one `council update`: accepting a pin without a record would let any old copy pass. The error now says that the record is missing and why, and the runbook has the step.

**Tests.** `TestPinWithoutRecordNeedsOneUpdate`. The case required no update at all. It now requires that error, and that the same approval runs after exactly one update.

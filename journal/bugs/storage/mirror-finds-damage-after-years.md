# Silent damage in an old segment of a mirror stayed unnoticed for years

**Found by** a model that read the project's notes.

**Symptom.** With hourly updates, a round through a mirror of seven years took 7.5 years, by calculation. By then the members may have deleted the segment.

**Cause.** Each update checked a million entries in turn, whatever the size of the mirror.

**Fix.** A turn has the share of the mirror that is due since the last check, for a round of 30 days. See [the design](../../mirror-updates.md).

**Tests.** `TestDailyUpdatesCheckAMirrorWithinThirtyDays`.

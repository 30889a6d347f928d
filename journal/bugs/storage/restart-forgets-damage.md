# A restart made a damaged log count as whole

**Found by** a model that tested the runbooks, by reading.

**Symptom.** After a restart, `status` and the guards saw no gap until the scrub reached the segment again, which can take weeks.

**Cause.** The set of damaged segments was only in memory.

**Fix.** Each sync stores a changed set in `log/known-damage`, and `Open` loads it, also for `member inspect`.

**Cost.** A segment that an operator has replaced by hand is rewritten once more.

**Test.** `TestKnownDamageSurvivesARestart`.

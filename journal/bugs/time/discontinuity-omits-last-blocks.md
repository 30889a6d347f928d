# A time discontinuity omitted the last blocks before a crash

A model that tested the next release found it. An approval of 30 s was redeemed 43 s after its decision.

**Cause.** A member reported the log size of its first commit in the current view. A restarted member resumes its view, and commits a stored QC before the blocks that it had only locked.

**Fix.** It takes the size only from its restart fence on, or in a new view.

**Test.** `TestDiscontinuityCoversEveryBlockFromBeforeTheOutage`.

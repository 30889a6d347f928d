# The first commit ends the start-up grace with timers that are already late

**Found by** `TestStartupGraceCoversLateLeader`, after a change of routing moved its random delays. With 40 other seeds, it had failed in half.

**Symptom.** A leader that started 1.3 s after its followers was replaced a few milliseconds after its first block.

**Cause.** The grace of 2 s ends with the first commit. A manifest's timer had run all along, and the leader's first cut could not name that manifest, because it had not yet received the QC.

**Fix.** No time before the commit that ends the grace counts.

**Test.** The same.

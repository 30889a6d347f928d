# A successor's state at its genesis could not be read if it had logged anything between two parts

**Found** by `TestSuccessorReplacesALeaderThatAltersOrWithholdsAPart` on slow members, where the evidence against the first leader was logged before the last part.

**How it showed.** `resources --at genesis`, and any other read of a state before the end of the loading, exited 1 with `rebuild the inherited state: block with first index 12 ... does not follow the state with log size 11`. A rejoin had the same effect.

**Cause.** Such a read continues to the last part. It cut each block off after its part, so the next block no longer followed.

**Fix.** Only the block of the last part is cut off. No earlier one holds a request, so the state gains only the members' own entries.

**Test.** `TestEarlyStateOfASuccessorIsReadPastEntriesBetweenItsParts`.

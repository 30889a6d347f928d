# A large change set could leave an older proposal valid

**Found by** a model that read the governance code. A Go test confirmed it.

**Symptom.** A change set of over 256 changes suspended over 256 principals whose keys had pending revocations. An older proposal then undid another of its changes, instead of being `stale_proposal`.

**Cause.** The resulting suspensions of keys counted as a second large change set at the same index, and replaced the first one's row in `largeChanges`.

**Fix.** They are recorded as other suspensions are, with a row for each key.

**Test.** `TestLargeChangeSetThatSuspendsManyKeysMakesProposalsStale`.

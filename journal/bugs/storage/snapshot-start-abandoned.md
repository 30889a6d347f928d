# A member that got no snapshot once never asked again

**Found by** a model that tested the storage.

**Symptom.** After one refusal, a member replayed the log from genesis although peers with a snapshot were back 5 s later. After 25 s of a slow link,
another downloaded its whole lag before it voted. Neither logged a cause. A 503 of the archive during the replay ended the process.

**Cause.** `restoreFromPeers` chose its fallback once, and both fallbacks run until they are complete.

**Fix.** The member logs a warning and keeps asking beside the fallback, which the first valid snapshot cancels. No threshold of refusals is needed
then. A failure of the archive starts another round.

**Test.** Both rows of `TestLateSnapshotEndsTheDownloadOfTheHistory`.

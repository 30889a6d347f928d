# A crash could leave a stored checkpoint that was ahead of the log

**Found by** random failures of `TestCheckpointSurvivesAKillWithoutQuorum`: 4 of 240 runs.

**Symptom.** After a crash, a member without a quorum served no checkpoint.

**Cause.** The log becomes durable every 500 ms. A checkpoint that was stored in between replaced the previous one, and covered entries that the
restarted member lacked, so it was not served.

**Fix.** `File.Save` syncs the log before it replaces the note. That is at most one more sync every 5 s, off the path of a request.

**Test.** `TestFileKeepsItsNoteUntilTheLogOfTheNextIsDurable`, and the test above.

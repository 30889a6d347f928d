# A successor could not be built from a long log with a damaged snapshot

**Found by** a model that tested the runbooks.

**Symptom.** `council successor` refused a whole log of 4.3 million entries, for which `member inspect` reported no loss.

**Cause.** The command replayed at most `SnapshotLag` entries, a limit meant for a member that has peers.

**Fix.** It replays a log of any length. `member inspect` keeps the limit, and reports `state_missing`.

**Test.** `TestSuccessorReplaysALongLogWithoutASnapshot`, and `test/cases/runbooks/successor_needs_snapshot.py`.

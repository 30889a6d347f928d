# A successor cannot be built from a long log with a damaged snapshot

Found by a model that tested the runbooks. Open: time ran out before a fix was attempted.

**Cause.** The command replays at most SnapshotLag entries.

**Test.** `test/cases/runbooks/successor_needs_snapshot.py`.

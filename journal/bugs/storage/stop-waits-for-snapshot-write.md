# A member that was told to stop first finished writing a snapshot

A model found it with a state of 120 MB and an fsync of 10 ms: the member exited 8 to 10 s after SIGTERM.

**Cause.** A snapshot has [an fsync for each 256 KiB](large-snapshot-freezes-members.md), and nothing interrupted its write. The same held for a kept snapshot.

**Fix.** When the member's context ends, `Ledger.CancelSnapshotWrites` fails every such write before its next part. The rename has not happened, so the disk is as after a crash.
The parts stay small, because every fsync of the WAL waits for one.

**Test.** `TestCanceledSnapshotWriteEndsWithinOnePart`.

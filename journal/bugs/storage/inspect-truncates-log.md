# `member inspect` and `council successor` wrote to a survivor's disk

A model that tested durability flipped one bit in a stopped member's active segment. `member inspect` then cut the log there, overwrote the intact tail and reported nothing.
The same model found that both commands refused an intact survivor on a full or read-only disk, with the advice to stop it.

**Cause.** They ran a member's start-up, with its `pid` file and its repairs, and discarded its log messages.

**Fix.** They take a shared lock without writing, and open the ledger on `disk.Overlay`, which keeps every change in memory. That reuses the member's recovery code,
where a read-only mode would have needed a second copy of it. Damage at the end of the log is reported as `log_error`. A starting member now keeps the tail beside its copy of a damaged active segment.

[A later fix](transient-read-error-truncates-log.md) made both commands read the log's frames after the damage.

**Tests.** `TestInspectChangesNoFileAndReportsADamagedLog`, `TestOverlayActsLikeAFileSystemAndLeavesItsBase` and `TestOpenKeepsCopyOfDamagedActiveSegment`.

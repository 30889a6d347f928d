# A new audit missed a halt once the clock had reached the last block

**Found by** the model that fixed [the halt that a log's lead hid](../time/future-log-hides-halt.md). The case is `auditing/new_monitor_misses_halt`.

**Symptom.** With the log 45 s ahead and halted for 48 s, a new `audit monitor --max-age 20s` exited 0, and `audit search` did not warn.

**Cause.** A reader suspected a lead only while the last block was ahead of its clock. Nothing signed dates that block afterwards.

**Fix.** With a tip or a checkpoint, a member sends its last block's time plus the monotonic time since that commit. If one such time is over 6 s ahead, the reader waits for a block.
Only if none comes does it use the latest of them, so a lying member can hide no halt, and can exaggerate only one that has lasted 10 s.
`monitor` also leaves its state file alone while the checkpoint is unchanged, and takes the file's age as a lower bound.

**What failed.** Sending the member's council time passed the Go tests and failed the case: a member drops its lead at the same moment as the auditor.
Requiring a new block in every first pass was rejected, since a halt of 10 s would then fail any `--max-age`.

**Cost.** A lying member can make an audit wait for one block each minute.

**Remainder, [since fixed](../../source-age.md).** If the state file is new and every answering member has restarted within `--max-age`, nobody has measured the halt (`TestHaltBeforeARestartOfAllMembersHasAnUnknownAge`).
No stored value measures the time for which a member was stopped: an hour's outage of a log that was an hour ahead [reads like](../time/approval-outlives-outage.md) an immediate restart that corrects a slow clock.
Storing the halt's length while the member runs would cover only the time before it stopped, and has not been tried.

**Tests.** `TestNewReaderDetectsAHaltOnceItsClockHasReachedTheLastBlock`, `TestReportedTimeIsIgnoredWhileTheLogGrows`, `TestLogTimeIsExtrapolatedFromTheLastCommit` and `audit.txtar`.

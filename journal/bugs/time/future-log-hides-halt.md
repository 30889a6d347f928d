# A log that was ahead of the clocks hid a halt and a stale source

**Found by** a model that tested the audit commands.

**How it showed.** With the log an hour ahead and the council halted for 40 s, `audit monitor --max-age 10s` exited 0, no audit warned, and `doctor` reported a block from the last 5 s.

**Cause.** Each subtracted a block's time from a wall clock, and took a negative age for a small one.

**Fix.** For a block over 6 s ahead of its clock, an auditor waits for the next block, and so measures the lead. It adds that to every age. If no block comes within 10 s, the source is stale. A local source is as old as its last change.
Members report the age of their last block in council time, and `doctor` takes the larger of the two ages.

**Cost.** In such a log an audit waits up to a second for a block, once a minute, and 10 s in a halt.

**Remainder.** Once the clock had reached the last block of a halted log, a new process took that block for recent, until [a later fix](../audit/new-monitor-misses-halt.md).

**Tests.** `TestHaltedLogThatIsAheadIsStale`, `TestBlocksAgeByTheMeasuredLead`, `TestMirrorThatIsAheadAgesFromItsLastNewBlock` and a row of `TestCheckStatuses`.

# One old checkpoint disabled the monitor after a deletion

A model that tested the release found it. One member served a true checkpoint from before the retained log, and every pass exited 4 before it compared the others.

**Cause.** `Monitor` compared neighbours from the smallest, and returned at the first error.

**Fix.** It compares each checkpoint with the newest, and an outage of one comparison does not skip the others. A member's checkpoint gives only a warning if f + 1 members report the deletion and it is at least the minimum retention older than the newest.

**Test.** `TestMonitorPassesOverACheckpointBeforeTheRetainedLog`.

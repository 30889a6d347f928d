# After a long partition, clients spent their CPU on waiting calls, and thousands timed out

The independent check found it, and a model that recorded histories traced it: after 60 s without a quorum at 2,000 requests a second, 5,187 and 8,370 calls reached their timeout of 90 s.

**Cause.** Every waiting call woke ten times a second, and scored all members under the client's mutex.

**Fix.** In a backlog of over 500 calls, one that waits for the budget or for the end of a stall is parked (`client/backlog.go`). Either event wakes it. Together the parked calls poll 1,000 times a second.
In one run of the same partition on idle cores, the backlog took 18 s instead of over 40, and no call timed out. On fewer cores, [another limit](../consensus/backlog-drains-at-500-a-second.md) still caused timeouts.

**Test.** `TestShedBacklogCostsFewTicksAndRetries`.

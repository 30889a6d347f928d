# A site that returned with its clients delayed the other sites

[The run on 500 machines](../../large-run.md) showed it, and a model reproduced what remained of it in the simulator.

**Cause.** Each call of the last 5 s was overdue at every member that came back, and was copied to all of them. The older calls were retried as fast as the council could commit them.

**Fix.** `internal/failover/outage.go` makes such a call a retry, and paces the retries by the calls' start times. [The design](../../failover-of-light-clients.md#the-return-of-a-site) has the figures and the cost.

**Test.** `TestCallsOfAnOutageGoToOneMemberEachAtALimitedPace`. Without the fix, all 40 calls went out in the first second, in 54 attempts.

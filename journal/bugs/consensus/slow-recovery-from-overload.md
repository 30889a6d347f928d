# Latency was not normal 3 s after an overload

[stability.md](../../stability.md) left this open. After 6 s at 30,000 requests a second, five gateways needed 6 to 9 s to return to a p99 of 250 ms.

**Causes.** A trace showed the gateways stalled while the council committed almost nothing of theirs: calls with a timeout of 3 s returned after 10. Calls that only waited for the window took the client's
mutex to enter and to leave it, and scored all members on the way out. The senders and receivers queued behind them. Separately, each successful retry paid for another however late it was, so retries kept the council's queue full.

**Fix.** The window has its own mutex, and a call that it never admitted does no routing. In a large backlog, calls wake only for their rounds, and the waiting principals are scanned every 20 ms instead of at each event.
A retry no longer pays for the next if it took over 1.5 times the lowest recent latency, and over 150 ms. These were measured only together. In three runs on 32 idle cores the gateways got 7,000 to 18,000
certificates a second during the overload, instead of 400 to 6,000, and were normal after 4, 4 and 3 s.

**What failed.** Judging a retry by its oldest attempt slowed the recovery from a short congestion beyond that test's limit, in 2 of 40 runs.

**Second fix.** A trace showed every window full until the backlog had timed out, which is a second of queue at the council. Waiting calls and retries now grow or shrink by the target latency over the measured one,
and a success admits the oldest waiting call. On 32 idle cores the p99 in the fourth second after the overload was 119 and 103 ms, against 1,348 ms in one run before, whose host was noisier.

**What these fixes left.** With a timeout of 12 s, the p99 of one run stayed at 0.2 to 0.4 s, and then rose to 3.6 s. That was not traced.
Those figures predate [the removal of a limit on retries](backlog-drains-at-500-a-second.md). With it removed, 7 members on 3 cores had a p99 of 143 and 170 ms in the fourth second after 16,000 requests a second.

**Tests.** `TestRetriesYieldToNewCallsWithoutStarving`, `TestWindowBacklogYieldsWhileCouncilHasQueue`, `TestCallLeavesFullWindowWithoutClientMutex`, and `TestShedBacklogCausesNoSecondOverload`, which fails with parked calls unless retries yield.

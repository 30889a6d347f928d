# After an outage, a client sent its waiting calls one at a time to a slow council

**Found by** a model that tested real members. With 600 calls waiting during an outage of 6 s, and a latency of 0.6 s afterwards, 383 timed out beside an idle council.

**Cause.** A call that is 5 s old is a retry, and retries widened their window only below a latency of at most 500 ms. That rule took any higher latency for a queue. The window also counted as idle after a second without a new retry, which a slow council always causes.

**Fix.** A retry that is sent while no member holds more than one shows the latency without the client's own queue. Unless the member reports an overload, the window grows up to 1.5 times that latency. A window that has just had a success is not idle.

A first version took that latency whenever the window had shrunk to one slot. Its earlier retries were then still in the queue, so the target rose with each cycle, and `TestRetriesYieldToNewCallsWithoutStarving` failed with 483 ms against 250.

**Tests.** `TestBacklogOfAnOutageDrainsOnASlowCouncil` and `TestBacklogOfAnOutageYieldsInAnOverload`. The tester's script now has no unanswered call.

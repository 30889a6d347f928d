# While the first name server was down, no client reached the council

A model that checked earlier reports found it. `bulwark request` timed out with "no answer within 5s", and restarted members found few of their peers.

**Cause.** The system asks the second name server after 5 s. A client's dial ended after 5 s and a member's after 2 s, each with its lookup, and every retry began at the first server.

**Fix.** Clients and members dial through `internal/resolver`. A lookup continues after its dial, and a later dial waits at most 250 ms for a new one before it uses the last addresses.
An outdated address is harmless, since keys are pinned. The client no longer counts a lookup in its round trips or in the 3 s for a member's status, and its errors name a pending one.
Members log a failed lookup.

**Cost.** Each new process still waits 5 s once, which exceeds the default `--timeout` of `status` and `doctor`.

**Tests.** `TestLookupOutlastsDialTimeout`, `TestLookupCountsForNeitherTimeoutNorRoundTrip` and `TestCallsOutlastSlowLookup`.

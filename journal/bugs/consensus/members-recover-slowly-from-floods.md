# On slow hosts, members need over 3 s to recover from a flood

**Partly fixed.** A model's review found it with twelve principals that send costly requests, and the simulator's [search](../../stability.md#the-search-of-the-final-code) 25 more times.
P8 promises normal latency, at most 250 ms, from 3 s after a load. Requests sent up to 3.35 s after it wait longer. The leader stays.

**Cause.** In both scenarios the load goes on reaching the members after it has ended at its source.

| Scenario | Trace |
|---|---|
| Twelve principals | The simulator's gateways retry refused costly calls until their timeout of 3 s, and the members then need 0.35 s more. Without those retries, 4 of 4 seeds recover in time. |
| `slow-recovery-from-padding` | A forged rejoin stops the reading of its Byzantine sender for 1 s, again and again. The costly requests behind those stay in the connection, and the leader reads them from 2 s after the load. A Byzantine member could as well send them then. |

**Fix of the second.** Until 2 s after a peer's penalty, the leader drops its untimed forwards. None of 14 seeds recovers slowly. One still replaces the leader, after a single turn of 232 ms, as it did before.
A member that is penalized wrongly has its requests ordered through their rebroadcast.

**The first is open.** In 7 of 7 seeds, every slow call after the load is one of the twelve principals', which also send ordinary requests. Those wait behind their own retries, since a principal is served in the order of its IDs.
Letting cheap requests pass costly ones would need another rule for overtaking. Giving the simulator's gateway the client's newer rules (no tokens from timely calls while retries wait, and growth by latency) left all 7 failing.

**Attempt.** Members refused the requests of a flooding principal whose IDs were over 1 s old, so that its retries yield to its new calls. The same 4 seeds still had slow calls until 3.1 to 3.3 s,
and a principal with a slow clock would starve. It was not kept. The retries are [the client's part](slow-recovery-from-overload.md), which the simulator's gateway only models.

**Tests.** `slow-recovery-from-padding` passes in `TestKnownStrategiesMeetTheirBounds`, and `TestRecoveryFromCostlyFloodsOfTwelvePrincipals` is an expected failure.
The second restores the deleted `TestReviewOverloadOfCostlyRequests/few_principals`.

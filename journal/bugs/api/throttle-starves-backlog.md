# The backlog of a throttled honest principal did not drain beside floods

**Found by** the adversary search (seed 5151), as `fleet-floods-beside-a-restart`. A request had no certificate after 3 s, although an honest member had admitted it.

**Cause.** No request was lost: the API port had admitted it, and the pool had then refused it for overload, four times. So no member held it, and the deadline for overdue inputs had nothing to time.

The busiest principal sends 300 of the 375 units a second of its least share. The backlog of the restart's stall had it throttled at `m1`, the only honest member of two gateways' pools. Two rules then kept about 170 of its calls waiting until the run ended:

1. **The origin allowed only its part of the share**, with a burst of 30 to 90 units, although the principal's commits were 0 to 60 units ahead of the share and an unthrottled one may be 150 ahead.
   After each refusal the client backed off, the credit overflowed, and the next burst was refused and renewed the throttle. The principal got 190 to 400 units a second, and so about what it sent.
2. **The client repeated a refused call after a backoff of the call's own**, of up to 1 s, besides that of the member. When the member's backoff ended, newer calls took the credit, and the oldest came too late again.

**Fix.** An origin adds to the share what lets the principal get 150 units ahead within 400 ms. A flood stays that far ahead, and so gets no more than its share. A refused call waits only 200 ms and for its member's backoff, so the oldest goes first.

Each row is the strategy at 12 seeds, with 6.5 s of load. The outage ends at 2 s.

| Rule | Longest wait, ms | The last call that waited over 1 s was sent at, s |
|---|---|---|
| Before (8 seeds, which ended at the first wait of 3 s) | Over 3,000 | Not measured. The backlog had not shrunk at 6.7 s. |
| The higher rate, unless the blocks pass over the principal's inputs | 2,571 | 4.6 |
| That, and a stall's allowance lasts twice as long | 2,867 | 5.5 |
| That, and it lasts four times as long | 1,565 | 4.3 |
| The first of these, and the client's rule | 2,030 | 4.0 |
| The higher rate always | 1,627 | 5.2 |
| That, and the client's rule | 1,627 | 2.8 |
| The same, but not in the rate for a failover | 2,467 | 4.6 |
| **The same, and in that rate unless the blocks pass over its inputs** | 1,627 | 2.8 |

The higher rate always doubled what an origin keeps of a queue that the blocks do not drain, and failed `TestQueueThatTheBlocksDoNotDrainIsShed`. Admitting whatever fits in the 150 units, without the token bucket, left a wait of 2.8 s at one of four seeds.

**Cost.** A throttled flood that has fallen behind its share regains up to 150 units. The origins hold up to twice as much of one that the blocks limit to its share.

**Remainder.** Calls from the stall and the 850 ms after it still wait up to 1.6 s, if the origin sheds their copies. `TestFindingsOfTheSearchMeetTheirBounds/fleet-floods-beside-a-restart` stays an expected failure for that.
A share that accumulates through a stall would end it, but floods would get as much.

**Tests.** `TestBacklogOfTheBusiestPrincipalDrainsBesideFloods`, `TestBacklogOfAThrottledPrincipalWithinItsShareDrains` and `TestRefusedCallWaitsOnlyForTheBackoffOfItsMember`.

# A leader that is always nearly late stays, and exceeds its p99

Fixed by the last two options below; [slow-leaders](../../slow-leaders.md#a-leader-that-is-always-nearly-late) has the figures. The adversary search found it on the new request path. The test is `TestLeaderThatIsAlwaysNearlyLateMeetsItsBound`.

The p99 under a Byzantine leader that is never replaced must be at most 450 ms. The earlier design timed each request until its commit, and added up the time for which requests were overdue.
The new one times only the cut. So the inline timeout, the batch, the repair of withheld cuts and the votes all come on top of T.

These are simulated runs of seven members at 100 requests a second. The leader drops inline requests and delays the QCs of manifests, and the Byzantine members withhold their votes.

| Delay | Earlier design | New, as first built | Before the fix |
|---|---|---|---|
| 60 ms | 300 ms | 323 ms | 296 ms |
| 120 ms | Replaced | 488 ms | 357 ms |
| 160 ms | Replaced | 556 ms | 398 ms |
| 200 ms | Not run | 634 ms, at 300 a second | 437 ms |
| 150 ms, and no cuts to f members | Replaced | Not run | **528 ms**; the longest wait is 613 ms |

The search also found a p99 of 759 ms, with light clients whose calls Byzantine members withhold, under a leader that closes its connections to f + 1 members. Dropping inline requests beside withheld calls gave 526 ms.

**What helped.** An origin with four batches in no cut added only one in each T, and a slow leader kept it in that state. The limit is now eight, and ends as soon as a cut names one.

**Options:**

- Timing commits again. Byzantine relays and origins can slow the commits of a correct leader, so this is the rule that broke P8.
- A shorter T for lateness that lasts. A correct leader needs up to 170 ms for a QC that its origin withholds, so the gain is under 60 ms.
- After an inline request has expired, sending the next ones in a batch at once. It saves 80 ms, but one pause of a correct leader would then make every origin send batches for seconds.
- Having a peer that repaired a cut also pass on the next ones. It would save about 150 ms of the repair, which now waits for a heartbeat.

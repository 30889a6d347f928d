# After a split, a backlog replaced leader after leader

**Fixed in part here, and wholly by the [present request path](../../request-path.md). Found by** a model that recorded histories (`record/backlog_times_leader_on_thousands`).

**Symptom.** After a split of 10 s with 7,500 waiting requests, 31 members on 8 cores decided almost nothing for 40 to 65 s, under 39 to 52 leaders. They timed each on up to 4,096 requests.

**Causes and fixes.** The simulator showed three.

1. Without a quorum nobody sends a sample. At the first commit every request had waited for T, and each member took the whole rebroadcast window, since it knew of no other sender. That wait now starts when the member hears a quorum again.
2. A peer counted as a sender for only T after its sample. It now counts while that sample is timed.
3. The copies of the inherited requests delayed each new leader's heartbeats, and the timeout for its silence had no backoff. It now doubles with T.

| Simulated members; CPU time | Before | Fix 2 | Fixes 1 and 2 | All |
|---|---|---|---|---|
| 31; 700% | 4,187 timed, and no progress in 10 s | The same | 321 timed; drained in 7 s | 309 timed; 7 s |
| 31; 550% | Not finished | Not run | 61 leaders and no end in 15 s | 12 leaders; 7.5 s |
| 13; 700% | 1,545 timed; 10 leaders; 7.5 s | Not run | 325 timed; 1 leader; 4.5 s | The same |

With fix 1 alone, the last row had 1,366 timed requests and 8 leaders.

**Cost.** After more than f failed views, a frozen leader is found later. After a partition or its own pause, a member can rebroadcast skipped requests T later.

| The case, with 31 real members on 6 cores | Views | Longest wait | Unanswered calls |
|---|---|---|---|
| 263f522, one run | 30 | 39 s | 0 |
| Before, one run | 51 | The timeout of 60 s | 7,283 |
| After, two runs | 19 and 35 | 49 and 41 s | 118 and 0 |

A trace of real members showed two more causes: [the order of verification](timed-requests-wait-behind-verification.md), and [small proposals](small-proposal-hides-slow-machines.md).

| The case's load, on 7 cores | Views that member 1 entered | Longest wait |
|---|---|---|
| Before those fixes, two runs | 12 and 12 | 8.3 and 11.0 s |
| After, three runs | 5, 7 and 7 | 9.7, 10.8 and 10.1 s |

**What these fixes left.** The case allows 5 views, and `TestBacklogOfASplitReplacesNoLeaderOnSlowHosts` still failed, with 31 members instead of 13. Such machines order about 700 requests a second,
and the rebroadcast window alone holds 375, each of which reaches the leader thirty times. The window does not follow the leader's rate, since a Byzantine leader could then close it. It now [follows the deadline](rebroadcasts-sustain-an-overload.md).

In the first run after the first three fixes, 474 of 513 complaints were of a late request,
as [under other loads](load-replaces-leader-short-of-cpu.md), and the view changes ended after 18 s. The rest of its wait was not traced. Letting committed timed requests move the inherited timers is untried, and would weaken the bound for ten leaders.

**Tests.** `TestBacklogOfASplitReplacesNoLeaderOnSlowHosts` and `TestLeaderSilenceDoublesWithTheBackoff`. Those of the rebroadcast window [went with it](../../changed-tests.md#every-test-of-the-fourth-release-that-is-gone).

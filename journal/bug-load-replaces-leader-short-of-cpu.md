# Load replaces a correct leader that is short of CPU

**Open.** The simulator's [search](stability.md#the-search-of-the-final-code) found it 36 times, nearly always on hosts that need 1.6 to 2.5 times the CPU time. It breaks P8. All 150 findings of that search still failed at `01e5377`.

| Row of `TestOpenViolations` | Replaced after | Cause |
|---|---|---|
| `flood-at-the-leaders-api` | 0.85 s | Only the leader's host is short of CPU. |
| `overload-of-slow-hosts` | 0.83 s | Timed requests are late, and the leader enters the next view 240 ms after the others. Not traced further. In a similar run, the members' windows hid the demand, and rebroadcasts kept the leader below saturation. |
| `overload-beside-an-urgent-flood` | 0.69 s | This is `TestReviewOverloadBesideAFlood/urgent` with seed 7. Seeds 18, 19 and 20 fail too. [stability.md](stability.md#open-violations) has traces of earlier versions. |

**Why it stays.** A leader whose own machine stalls sends the same messages as a Byzantine one that delays them, and P7 requires that one's replacement. So no rule keeps both promises for a stall beyond P7's bound.
An overload of all hosts is different: f + 1 members could report it in their heartbeats. That changes the protocol, and has not been tried.

**Tests.** The rows are expected failures. A change to any message changes every run, so each row tries up to 32 consecutive seeds, and stops at the first that fails for its reason.

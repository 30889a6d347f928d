# Byzantine leaders can delay a request beyond the bounds

**Open.** The simulator's [search](stability.md#the-search-of-the-final-code) found it 43 times. In 17, a principal is above its share, which the bounds of P7 exclude. No fix has been tried.

| Expected failure | Wait; bound | Cause |
|---|---|---|
| `TestOpenViolations/mute-leader-after-an-outage` | 1.53 s; 1.2 s | A Byzantine member helps views to fail while the honest ones lack a quorum. The timeouts double, and it then leads with them. |
| `TestOpenViolations/seals-of-replaced-leaders` | 2.06 s; 1.62 s | A correct leader commits the seal of the first of two Byzantine leaders, which restarts the order. Honest members ask for view 2, but a quorum with Byzantine members enters view 1. So the second leads again, for 1.05 s. |
| `TestOpenViolations/principal-above-its-share` | 1.8 s; 1.2 s | A leader owes a principal only its share, so the rest queues. |
| `TestPrincipalAboveItsShareEarnsTheLeaderNoCredit` | p99 641 ms; 450 ms | The same, at 500 requests a second under a leader that stays |

The last two restore workloads that [had been reduced](replaced-tests.md).

`TestTargets` also missed 13 of its 47 targets on real processes. It has no expected failure, because its results depend on the speed of the machine.

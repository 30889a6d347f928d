# Byzantine leaders can delay a request beyond the bounds

**Fixed by the [present request path](../../request-path.md),** in which no leader owes a principal a share. Both tests below pass. The [known issues](../../../README.md#known-issues) have that path's own misses.
On the earlier path, the simulator's [search](../../stability.md#the-search-of-the-final-code) found it 43 times. In 17, a principal is above its share, which the bounds of P7 then excluded.
Two causes are fixed: [timeouts that an outage doubled](outage-doubles-timeouts.md), and [a return after a seal](replaced-leader-returns-through-lower-view.md).

| Test | Wait; bound | Cause |
|---|---|---|
| `TestKnownStrategiesMeetTheirBounds/principal-above-its-share` | 1.8 s; 1.2 s | A leader owes a principal only its share, so the rest queues. |
| `TestPrincipalAboveItsShareEarnsTheLeaderNoCredit` | p99 641 ms; 450 ms | The same, at 500 requests a second under a leader that stays |

They restore workloads that [had been reduced](../../replaced-tests.md).

**Attempt.** With a share of 600 units a second, the load of 500 met its bound. But `overload-beside-an-urgent-flood` replaced a correct leader again, and a principal above 600 would wait as before.
Whatever a leader owes one principal, ten floods can demand too. So no share covers every rate, and the bounds exclude a principal above its own.

`TestTargets` also missed 13 of its 47 targets on real processes. It has no expected failure, because its results depend on the speed of the machine.

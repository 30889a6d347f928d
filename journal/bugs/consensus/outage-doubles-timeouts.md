# Views that failed during an outage doubled a Byzantine leader's deadline

The simulator's [search](../../stability.md#the-search-of-the-final-code) found it as `mute-leader-after-an-outage`: a wait of 1.53 s against a bound of 1.2 s, in 31 of 32 seeds.

**Cause.** While an honest member of a bare quorum was down, a Byzantine one made every view fail. The others took that for a slow network, and doubled T twice. It then led with that T.

**Fix.** When a peer that was absent votes again, the views that failed since it left no longer count. Each peer can cause that once until a leader has proved itself.

**Cost.** On a network that is too slow for the timeouts, each peer that returns can postpone their doubling once.

**Tests.** `TestViewsThatFailedWithoutAPeerAreDiscountedOnce`, and the strategy in `TestKnownStrategiesMeetTheirBounds`.

# The proxy answered 403 just after a use window had started

**Found by** a model that tested the release's connectors.

**Symptom.** On a quiet council, a call with a body got 403 for up to a second after `--not-before`.

**Cause.** The proxy takes a dry run's denial as final, and a dry run has the time of the last block.

**Fix.** From 3 s before the start, the proxy leaves that denial to the redemption, which uses nothing if it is denied. A dry run at each member's own time was rejected, because a quorum must give the same answer.

The same second of 403 followed the expiry of a lease or a freeze. The proxy now repeats a dry run that is denied as `lease_held` or `forbidden` after the next block, so such a 403 takes up to a second on a quiet council.

**Tests.** `TestProxyReadsTheBodyFromTheStartOfTheUseWindow` and `TestProxyReadsTheBodyFromTheEndOfALease`.

# A request whose reviews became enough during a freeze expired

**Found by** a model that worked on rules version 4.

**Symptom.** The request stayed pending after the freeze, and ended as `review_expired`.

**Cause.** Only a governance change started a [recheck](bug-reviewed-request-expires.md).

**Fix.** The end or the expiry of a freeze starts one too. Leases and quotas start none: they end so often that the pass, for which no request pays, would never stop.

**Test.** `TestRequestCompletedDuringAFreezeIsDecidedAfterIt`.

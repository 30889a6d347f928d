# The proxy called a used approval unused once it had expired

Found by a model that tested the connectors. A late retry of a request that had run got 403, which invited a second approval of the same action.

**Cause.** The council forgets a use at the expiry, and `approval_expired` was mapped to 403.

**Fix.** Every expiry gives 410, "perhaps used". A key that has lost its permit is not told of earlier uses, so the other refusals speak only for the request that they answer.

**Test.** `TestRetryAfterExpiryIsNotReportedAsUnused` in `enforce`. `TestProxyReadsNoBodyForUnusableApproval`, `TestStallBeforeRedemptionCountsOnce` and `TestLaggingMembersDoNotMakeTheProxyUseAFleetApproval` expected 403 for an expiry, and now expect 410.

# A governance change denied a fully reviewed request that a lease or a quota blocked

A model that tested rules version 4 found it by reading, and a Go test confirmed it. Resuming a reviewer denied the request as `lease_held` or `quota_exhausted`, although the obstacle would have ended before the review deadline.

**Cause.** The [recheck](reviewed-request-expires.md) skipped only what the policy forbade. Leases, quotas and capacity are checked after the policy.

**Fix.** The recheck never denies an action. A [periodic check](reviewed-request-expires-after-freeze.md) approves it once the obstacle has ended.

**Test.** `TestRecheckDeniesNoRequestThatALeaseOrAQuotaBlocks`.

# `get` had no `blocking_reason` for a request that the next approval denied

**Found by** a model that tested governance (`governance/pending_lacks_blocking_reason`).

**Symptom.** Nothing warned the last reviewer of `quota_exhausted`, `governance_lockout` or `invalid_change`.

**Cause.** `GetProgress` had its own list of checks.

**Fix.** It calls `concludeAction` and `tryChangeSet`, as the decision does.

**Costs.** The first read of a pending proposal after each governance change applies it to a copy of the registry. The result is cached.

**Test.** `TestProgressPredictsTheDenialOfTheLastReview`.

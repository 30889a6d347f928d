# A request with enough reviews was never examined again

**Found by** a model that worked on rules version 4, and by one that tested governance (`governance/upgrade_defers_recheck`).

**Symptom.** A request whose reviews became enough during a freeze, a lease, a used quota or a forbidden period ended as `review_expired`.
One whose reviews became enough before the upgrade was approved days later, by an unrelated governance change.

**Cause.** Only a governance change started a [recheck](reviewed-request-expires.md), but the decision also depends on the rules version, three tables and the time.

**A failed attempt.** The end of a freeze started a pass too. That missed leases, quotas and time conditions. It also let a requester keep the pass, for which nobody pays, running in every block.

**Fix.** The switch to version 4 starts a pass. A second cursor, which is in the snapshot, visits the pending actions in one block of every 5 s of log time, whatever has happened.

**Costs.** That block does up to 64 units of unpaid work, plus one fleet, if requests with a review are pending. A step visits at most 128 requests or one large fleet, so a backlog delays the approval. A repeated approval decides at once.

**Tests.** `TestRequestCompletedDuringAFreezeIsDecidedAfterIt`, `TestRecheckDeniesNoRequestThatALeaseOrAQuotaBlocks`, `TestPeriodicRecheckReachesEveryRequestAfterATimeCondition`, `TestSwitchToRules4DecidesReviewedRequests`.

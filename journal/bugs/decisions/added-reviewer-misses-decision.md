# A reviewer whose role a later policy added could not read the decision

A model that tested the client's failover found it. The reviewer could read the pending request, but `get --wait` exited 4 once it was decided, and `notify` omitted `review.decided`.

**Cause.** `CanReviewEntry` used the policy in force while the request was pending, and afterwards only the roles in the pending entry.

**Fix.** Both pass through `CanReview`. A role that the policy asks for now thus also reads earlier requests of that kind that waited for reviewers, but none that was decided at once.

Cost: such a read may evaluate the policy, within the work limit of a review. A notifier that passed the pending entry before the policy changed still posts no `review.waiting` for it.

**Tests.** `TestRoleThatALaterPolicyAddedReadsADecidedRequest`, and the case `failover/added_reviewer_misses_decision`.

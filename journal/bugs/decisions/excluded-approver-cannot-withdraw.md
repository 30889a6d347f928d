# An approver who was excluded for a while could not withdraw

**Found by** a model that read rules version 4. The case is `rules/excluded_approver_cannot_withdraw`.

**Symptom.** An approver fell under a `forbid` on reviews, or lost the role. Their `review --deny` failed, and once the exclusion ended the recheck approved the request in their name.
A former administrator's approval of a proposal had the same fault.

**Cause.** An approval that does not count stays stored, but its withdrawal had to pass the checks of a new review. The approver could not even read the request.

**Fix.** From rules version 4, `canWithdraw` depends only on the stored approval. The decision, the listing, read access and the cost estimate use it.
A withdrawal from an action evaluates no policy, so no policy can make it too costly either.

**Rejected.** Removing the approval without denying the action needs a second kind of accepted review in the log, because `ApplyBlock` evaluates no policy.

**Regression.** The first version [leaked the decision](excluded-approver-reads-approval.md).

**Costs.** An excluded approver can read and deny a pending request that they have approved, as they could when they approved it. The path of a plain request is unchanged.

**Tests.** `TestApproverWhoMayNotReviewCanWithdraw`, `TestWithdrawalOfAFormerAdministratorOutlastsTheReturnOfTheRole` and `TestWithdrawalIsNotChargedForThePolicy`.

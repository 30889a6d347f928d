# A request was approved although its only approval no longer counted

**Found by** a model that tested rules version 4 (`rules/recheck_counts_former_reviewer`).

**Symptom.** The only approver lost the role or was forbidden to review, and the policy dropped its `@reviewers`. `get` listed no review, and a recheck approved the request.

**Cause.** The guard against approving a backlog checked only the approver's key.

**Fix.** From version 4, a pending action that needs no reviewers is approved only with an approver who may review it now. The check is in `decideReviewed`, so it also covers a forbidden approver who approves again.

**Cost.** That decision evaluates the forbids on reviews for its approvers, as any other does.

**Test.** `TestRequestWithoutACountedApprovalWaitsForOne`.

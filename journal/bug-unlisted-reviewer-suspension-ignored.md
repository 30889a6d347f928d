# An approval outlived the suspension of a reviewer whom its decision omitted

**Found by** a model that tested decisions (`governance/unlisted_reviewer_suspension_ignored`).

**Symptom.** A redemption was accepted after the suspension of a reviewer, if the request had ceased to need reviewers, or if the review was surplus.

**Cause.** A redemption checks the decision's `reviewers`, which held only those who filled a required role.

**Fix.** From rules version 4, a request that needs no reviewers any more names the approvers without whom it would have stayed pending.

**Open.** A surplus approver is still omitted, so the case still fails. The policy is satisfied without that review. Naming every approver was examined and not built:
`reviewers` holds 16 names in the released format, and a request can have more approvers. Each would also need an evaluation of the forbids on reviews, with which surplus approvals could again make a review too costly.

**Costs.** Such an entry has the names. The path of a plain request is unchanged.

**Tests.** `TestApprovalWithoutRequirementsNamesItsApprover`, and the expected failure `TestApprovalNamesItsSurplusApprover`.

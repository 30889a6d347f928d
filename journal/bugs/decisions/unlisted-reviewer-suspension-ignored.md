# An approval outlived the suspension of a reviewer whom its decision omitted

**Found by** a model that tested decisions (`governance/unlisted_reviewer_suspension_ignored`).

**Symptom.** A redemption was accepted after the suspension of a reviewer, if the request had ceased to need reviewers, or if the review was surplus.

**Cause.** A redemption checks the decision's `reviewers`, which held only those who filled a required role.

**Fix.** From rules version 4, an approval names every approver whose review counts. A first fix covered only requests that need no reviewers any more, because of two obstacles:

- `reviewers` holds 16 names in the released format. The required approvers get those first. If a request has more approvers, a row in the state holds the others until the approval expires.
  A row takes the reviews of 17 principals, so ten cannot fill the table, and it needs no capacity limit.
- Charging for each surplus approver's forbids would again let surplus approvals make a review too costly. That charge therefore ends below the limit of an input, and at most 16 approvers are evaluated.

**A failed attempt.** At first the evaluations were unpaid, ended at the charge of one review, and the remaining approvers were named without one. A model that tested it exceeded that limit with one approver's
list of 100 sites, and the certificate named an approver whom a forbid excluded (`rules/forbidden_surplus_approver_named`, `TestApprovalNamesOnlyApproversWhoPassCostlyForbids`).

**Rejected.** Naming approvers without any evaluation would let one whom a forbid now excludes read the decision. Keeping every surplus approver in the state, and none in the entry,
would let three principals grow the state without a bound.

**What stayed open until [approver proofs](../../approver-proofs.md).** A model that tested the fix redeemed an approval from before the switch after its surplus approver's suspension (`rules/old_approval_ignores_surplus_approver`).
No rule can tell that approver from any other holder of the role: the state and the approval's entry have the same bytes whoever gave the review, as
`TestApprovalFromRules3NeedsItsSurplusApprover` showed while it was an expected failure. A member that starts from a snapshot may lack the review's entry.
Denying whenever any holder is inactive would let [one unrelated suspension](unreviewed-fleet-blocked-after-upgrade.md) block every earlier reviewed approval, although its required approvers are active. The window is at most 30 days.

**Costs.** Such an entry has the names, and the snapshot of version 4 has one more table. With over 16 approvers, the suspension of one who was excluded after their review also stops the approval.
The last review of a fleet, or one at the limit of its charge, can cause more evaluations than it pays for. The path of a plain request is unchanged, and a redemption has one more lookup.

**Tests.** `TestApprovalNamesItsSurplusApprover`, `TestRedemptionNeedsApproversBeyondMaxReviewerCount` and the others in `review_suspension_test.go`. The case and its control pass.
The clients of all three releases read, verified and redeemed an approval with 20 approvers, and got `requester_inactive` for a named and for an unnamed one.

# A pending fleet could not get its third review

A model that tested the decisions found it. With three required reviewers and a `forbid` on reviews, a fleet of 850 took two approvals. The manager's approval and denial were both refused as `too_large`.

**Cause.** A request left room for two approvers whatever the policy asked, and each review paid for every earlier approver. Surplus approvals could exclude a reviewer of a single action in the same way.

**Fix.** Under version 4 a request leaves room for the reviewers that its permits can ask for. A denial evaluates no approver. An approval evaluates only those who would fill another role, latest first, within one review's work limit.

Cost: under such a policy the largest fleet is smaller, and the estimate always includes the search for leases. Approvers whom the policy has since forbidden can double the work of a review.

**Tests.** `TestLargestFleetGetsAllItsReviews`, `TestSurplusApprovalsExcludeNoReviewer`.

# A request with all its reviews was denied as `review_expired`

A model that tested the documented limits found it. One reviewer approved and was suspended, the second approved, and the first was resumed. The request needed no reviewer, and stayed pending until its deadline.

**Cause.** Only a review triggered the decision.

**Fix.** Under version 4 a governance change other than a suspension starts a pass over the pending requests. Each block examines a bounded part after its inputs, and the cursor is in the snapshot. The pass denies nothing that is merely blocked, or an unrelated change would end every request that is pending during a freeze.

Deciding at the deadline needs no cursor, but an approval would appear up to 7 days late, when nobody expects it.

Two kinds of request still need one more approval: a membership proposal, because the reviewer's command checks the quorum, and a proposal in parts, whose check would stall the consensus goroutine.

The model of `test/promises` now accepts a decision without a review before it if the active approvals are enough, and a denial after an approval.

**Tests.** `TestResumedReviewerCompletesARequest`, `TestLowerThresholdCompletesEveryProposalButAMembership`, `TestRecheckIsBoundedAndSurvivesASnapshotAndAnotherChange`.

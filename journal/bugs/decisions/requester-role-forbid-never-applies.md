# A forbid on redemptions that tested the requester's role never applied

**Found by** a model that tested governance (`governance/requester_role_forbid_never_applies`).

**Symptom.** `Request::"current".requester in Role::"engineer"` was false in every redemption and revocation, and true in a review.

**Cause.** Only a review had the requester's entity, and Cedar's `in` and `has` are false for a missing one.

**Fix.** Under rules version 4 a redemption and a revocation have it too, as do the cases of `policy check`. It is supplied only if a condition reads `requester`, so no other policy's cost changes.

**Test.** `TestPolicyReadsTheRolesOfAnApprovalsRequester`.

# `get` misreported the counted reviews and a fleet's remaining reviewers

A model that tested the decisions found it. After a policy change a fleet showed its original requirements. After a key rotation one reviewer was listed twice.

**Cause.** The status had rules of its own: the pending entry's requirements for a fleet, and every accepted review.

**Fix.** `GetProgress` uses the functions that decide. It also names the reviewers who do not count now, on which f + 1 members must agree, and gives the policy's denial as the blocking reason. For a decided request, `reviews` has the latest review of each reviewer.

**Tests.** `TestProgressFollowsThePolicyAndKeysInForce`, `TestHistoryListsOnlyTheCountedReviews`.

# After a long outage, a client never sent its waiting calls again

**Found by** a model that tested real members. After a lost quorum of 46 s, 36 to 41 of 50 calls with 9 s left ended with an unknown outcome.

**Cause.** The first answers after the outage raised the client's usual latency to 21 s. It withheld every retry that had less time left, so no later answer could correct that estimate.

**Fix.** The usual latency withholds a retry only from a member that reports an overload, since only there does a call that times out take capacity from others.

**Test.** `TestRetryNearItsDeadlineIsWithheldOnlyFromOverloadedMembers`. The tester's script now has no unanswered call.

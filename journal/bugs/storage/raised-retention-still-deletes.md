# A raised retention still deleted what the earlier one had let expire

**Found by** a model that tested the fifth release.

**Symptom.** Entries had expired under 90 days, and no member had deleted them yet. The administrators placed a hold, set 7 years and released the hold.
30 days later every member deleted 992,986 entries that were 136 days old.

**Cause.** The expiry time in the state never falls, and members deleted up to it whenever no hold or notice was in force.

**Fix.** Members delete up to `Retention.DeletionLimit`, which is also bounded by the retention in force. It is derived from the existing state, so it protects councils on rules version 5.
See [the design](../../deletion-limit.md).

**Tests.** `TestRaisedRetentionKeepsWhatAnEarlierOneLetExpire` and `TestEachDeletionOfAnObjectChecksTheLimitInForce`.

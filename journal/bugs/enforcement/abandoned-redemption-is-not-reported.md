# An approval was used up, nothing ran, and no failure was reported

**Found by** a model that tested the release's connectors.

**Symptom.** A proxy that reached only f members had its redemptions accepted, answered 503, and left them `unreported`, so `@attempts` allowed no retry. So did a redemption that was ordered after its timeout, and a client of `Middleware` that disconnected.

**Cause.** `Guard.Redeem` returned only an error, so no caller could report. `Middleware` redeemed under the request's context.

**Fix.** After any error with an accepted or undecided redemption, the guard queues a failure under the redemption's ID. It confirms the membership, looks the ID up until that has expired, and reports the index that it finds. It never resubmits, which could use an approval that is still unused. It does not take the index from a certificate that it already holds either: before the confirmation, retired keys could have given it the index of an attempt that has run. After a failed confirmation the guard sends no redemption until one succeeds. `Middleware` redeems under a detached context.

**Limits.** An approval without `@attempts` stays used. `exec` waits only 3 s, and then prints the commands. A crash between the redemption and the action leaves `unreported`, since the next process cannot know whether the action began.

**Tests.** `enforce/abandoned_test.go`.

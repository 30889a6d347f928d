# The Go client's `DryRun` ignored the request's ID

**Found by** a model that read [the fix of the command](dry-run-accepts-expired-id.md).

**Symptom.** `DryRun` predicted an approval for an expired or conflicting ID, and `already_redeemed` for the retry of an accepted redemption.

**Cause.** Only the command checked the ID.

**Fix.** That check is now `Client.CheckRequestID`, which `DryRun` calls. The time window is `RequestID.CheckTime`, which the members use too. The RPC still ignores the ID, since it also explains logged denials.

**Cost.** Two more reads for a dry run with an ID.

**Tests.** `TestDryRunRefusesAnExpiredID` and `TestDryRunOfALoggedIDPredictsTheRetry`.

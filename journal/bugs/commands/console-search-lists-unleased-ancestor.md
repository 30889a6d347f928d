# The console's search listed a fleet whose lease was on other resources

**Found by** the model that fixed the same mistake in `audit search`. A part is open.

**Symptom.** A fleet of `breaker/1` and `pump/1` took a lease on the first only. A search for `pump/1/valve` listed it.

**Cause.** A fleet's entry does not say on which resources its permits had an operation.

**Fix.** The console reads the policy, and asks the permits' scopes if the entry has that policy's digest.

**Open.** Only administrators and auditors may read the policy, and only an auditor's replay has an earlier one or the state that a condition read. In those cases the search lists the fleet, and says that it may not match.
Omitting it could hide a lease. Recording the resources would change an entry that released programs parse, and would help no earlier entry.

**Tests.** `TestSearchOmitsAFleetWhoseLeaseIsOnOtherResources`, and the expected failure `TestEngineersSearchOmitsAFleetWhoseLeaseIsOnOtherResources`.

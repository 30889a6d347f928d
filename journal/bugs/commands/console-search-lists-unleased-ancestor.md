# The console's search listed a fleet whose lease was on other resources

**Found by** the model that fixed the same mistake in `audit search`. A part is open.

**Symptom.** A fleet of `breaker/1` and `pump/1` took a lease on the first only. A search for `pump/1/valve` listed it.

**Cause.** A fleet's entry does not say on which resources its permits had an operation.

**Fix.** The permits' scopes say so, if the entry has the digest of the policy in force. At first only the console asked them, and only administrators and auditors may read the policy.
Each member now applies the same test before it lists a candidate. An engineer's console then omitted the fleet on real members.

**Open.** Only an auditor's replay has an earlier policy, or the state that a condition read. In those cases the search lists the fleet, and says that it may not match.
Omitting it could hide a lease. A member would need a replay from a snapshot for each such row, which any reader could then demand. Recording the resources would change an entry that released programs parse, and would help no earlier entry.

**Tests.** `TestSearchOmitsAFleetWhoseLeaseIsOnOtherResources`, `TestEngineersSearchOmitsAFleetWhoseLeaseIsOnOtherResources`,
and the expected failure `TestSearchOmitsAFleetWhoseLeaseAnEarlierPolicyHadOnOtherResources`.

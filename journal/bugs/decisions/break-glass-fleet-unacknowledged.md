# A large use of break-glass could not be acknowledged

A model that tested the release found it. Four forbids on reviews cost too much for 2,000 resources, so the use could only become overdue.

**Cause.** Break-glass leaves no room for those forbids, and the charge for such a fleet is already the highest.

**Fix.** From rules version 6, the resources are then grouped again, without the forbids that cannot apply to the signer. My first fix evaluated only the first resource for an administrator or an auditor, and a model that tested it showed that this skipped a satisfied forbid.
Denying the use instead would fail in an emergency. A waived reviewer who can acknowledge such a use can also read it. Nobody can acknowledge it if a costly forbid may apply to everyone, for which `TestLargeFleetIsAcknowledgedIfCostlyForbidsApplyToEveryone` is the expected failure.

**Test.** `TestLargeFleetIsAcknowledgedByAPrincipalToWhomNoCostlyForbidApplies`.

# A large use of break-glass could not be acknowledged

A model that tested the release found it. Four forbids on reviews cost too much for 2,000 resources, so the use could only become overdue.

**Cause.** Break-glass leaves no room for those forbids, and the charge for such a fleet is already the highest.

**Fix.** From rules version 6, the resources are then grouped again, without the forbids that cannot apply to the signer. My first fix evaluated only the first resource for an administrator or an auditor, and a model that tested it showed that this skipped a satisfied forbid.
Denying the use instead would fail in an emergency. A waived reviewer who can acknowledge such a use can also read it. Nobody can acknowledge it if a costly forbid may apply to everyone, for which `TestLargeFleetIsAcknowledgedIfCostlyForbidsApplyToEveryone` is the expected failure.

| Option for that case | Why it was not built |
|---|---|
| Evaluate beyond the charge | A denied acknowledgment can be repeated, so an auditor's key could make every member spend up to 2,000 evaluations on each. |
| Evaluate a part of the resources with each of several requests | The progress is state that a denial would write. A replay evaluates no policy, so the decision would need a new field, which released programs refuse. |
| Reduce each forbid for the signer, and group by what remains | It covers a comparison with the resource's name, but not an attribute that differs for every resource. |
| Let f + 1 members evaluate it outside the block, as they [check a proposal](../../logged-proposal-checks.md) | This would work. It needs a new condition for the validity of a block, and a rule for forbids that read the time or a freeze. |

Until then, the administrators can make the forbid cheaper, since an acknowledgment is evaluated under the policy in force.

**Test.** `TestLargeFleetIsAcknowledgedByAPrincipalToWhomNoCostlyForbidApplies`.

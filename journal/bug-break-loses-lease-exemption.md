# A lease blocked the redemption of a `break`

A model that tested rules version 4 found it by reading, and a Go test confirmed it. With conditional `release` and `break` permits in one scope, the redemption of a `break` got `lease_held`.

**Cause.** Both operations log the same effect. The redemption told them apart by the scopes alone, and took an ambiguous one for a release. Fleets store the exemption, and were not affected.

**Fix.** The policy IDs in the approval select among the permits in scope. Evaluating the conditions again would cost more, and would give another result after a freeze or at another time.

**Still open.** The permits are those of the policy in force. A single `break` loses its exemption if a later policy removes its permit, and is then blocked until the other lease ends. An exact answer needs the operation in the entry, which is a change of format.

**Tests.** `TestBreakIsLeaseExemptIfAReleaseSharesItsScope`; the expected failure `TestBreakStaysLeaseExemptAfterItsPermitIsRemoved`.

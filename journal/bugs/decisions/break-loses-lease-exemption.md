# A lease blocked the redemption of a `break`

A model that tested rules version 4 found it by reading, and a Go test confirmed it. With conditional `release` and `break` permits in one scope, the redemption of a `break` got `lease_held`.

**Cause.** Both operations log the same effect. The redemption told them apart by the scopes alone, and took an ambiguous one for a release. Fleets store the exemption, and were not affected.

**A failed attempt.** The approval's policy IDs selected among the permits in force. A later policy could then take the exemption from a `break`, or give it to a `release`.

**Fix.** Under version 4, the effect of a `break` has the approval's validity in its seconds, which were always 0. Released programs would refuse a new kind of effect.
A `break` from before the switch has no exemption, as when it was approved.

**Tests.** `TestBreakIsLeaseExemptIfAReleaseSharesItsScope`, `TestBreakStaysLeaseExemptAfterItsPermitIsRemoved`, `TestReleaseGainsNoLeaseExemptionFromALaterPolicy`.

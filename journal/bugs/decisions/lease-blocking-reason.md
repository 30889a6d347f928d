# Leases blocked the redemption of a freeze, and `get` missed them for a fleet

A model that tested the decisions found it. A freeze that was in force was shown as `BLOCKED`. A fleet whose resources were all leased had no blocking reason.

**Cause.** A redemption did not know the approval's operation, and the status of a whole fleet skipped the leases.

**Fix.** Under version 4 a redemption has its approval's exemption: from the effects of a single approval, and from the state for a fleet. A release and a break have the same effect, so the scopes of the policy in force tell them apart. The status of a fleet runs the redemption's check on each unused resource.

**Tests.** `TestLeaseBlocksNoRedemptionOfAnExemptOperation`, `TestFleetIsBlockedOnceEveryUnusedResourceIsLeased`.

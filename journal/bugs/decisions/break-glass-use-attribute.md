# `break_glass` was always false in a redemption

A model that tested the decisions found it. A `forbid` on `approval.redeem` that read the attribute denied a case of `policy check`, and never applied in the council.

**Cause.** The use's evaluation took the approval's context and size, but not its flag. A case set the request's own flag, which also demands a `@break_glass` permit.

**Fix.** Under rules version 4 the entity has the approval's flag, and a case goes through the same code. `set-policy` refuses such a policy for a council on an earlier version.

Cost: a `forbid` without an action scope that limits who may use break-glass now also meets the redeeming device. All policies of one evaluation share the entity, so it cannot have one value for each. `policy check`, which precedes an upgrade, warns of that shape.

**Tests.** `TestUseHasTheBreakGlassAttributeOfItsApproval`, `TestBreakGlassOfAnApprovalNeedsRules4`, `TestForbidOfBreakGlassRequestersWarnsUnlessItNamesActions`.

# Part of a fleet of rules version 2 outlived its suspended reviewer

**Found by** a model that tested rules version 4 (`rules/mixed_old_fleet_ignores_reviewer`).

**Symptom.** If only some resources had needed the review, `exec` exited 3 for those and 0 for the others. A newer fleet is denied for all.

**Cause.** The [possible reviewers](unreviewed-fleet-blocked-after-upgrade.md) were derived from the redeemed resource alone.

**Fix.** They are derived from all of the fleet's resources, and a change of any of them counts.

**What failed.** The first fix took `Fleet.MaxRequirements` after a change of a resource. That ignores the principal's scope, so a permit for another role blocked an unreviewed fleet,
as a model that tested it found (`rules/foreign_permit_blocks_old_fleet`, `TestPermitForAnotherRoleDoesNotBlockAnUnreviewedFleetFromRules3`).

**Cost.** A changed resource that may have needed a review now blocks its whole fleet, and not only itself. Each member evaluates such a fleet once more, at its first redemption after a start. No request pays for that, since the charge of a large fleet would exceed the limit of a redemption.

**Test.** `TestFleetFromRules2NeedsTheReviewersOfAllItsResources`.

# Approvals from rules version 2 outlived their reviewers' keys

A model that tested the documented limits found it. A fleet that the second release had approved was redeemed after the upgrade, although one of its reviewers was suspended. By reading, a reviewer's key that was revoked before version 3 did not end a single approval either; a test confirmed that.

**Cause.** Version 2 stored neither a fleet's reviewers nor the index at which a key became inactive.

**Fix.** A member that starts from a snapshot lacks these facts, and all members must decide alike, so version 4 fails closed for approvals from before its switch. An inactive key without a recorded index counts as deactivated after the approval. For a fleet without recorded reviewers, every holder of a role that the policy asks for counts as a reviewer.

Denying every such fleet, or denying it after any suspension, would have stopped fleets that need no review. Attaching the approval's certificate to each redemption would be exact, but needs a new kind of proof entry for a window of at most 30 days.

Cost: no snapshot says when version 3 began, and a key's record lasts 30 days. So a reviewed approval that is unused at the upgrade is also denied if its reviewer rotated a key over 30 days earlier. [Some cases](unreviewed-fleet-blocked-after-upgrade.md) stay open.

The tester's script waits for version 3, which now lasts a second. The copy in `test/cases/limits/` waits for the latest version, and also requires that the fleet works before the suspension.

**Tests.** `TestFleetFromRules2NeedsItsPossibleReviewersActive`, `TestKeyRevokedUnderRules2EndsTheApprovalsThatItReviewed`, `TestReleasedCouncilSwitchesRulesAndKeepsItsState`.

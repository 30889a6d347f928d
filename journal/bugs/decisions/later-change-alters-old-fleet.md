# A later change altered who counted as a reviewer of an old fleet

**Found by** a model that tested rules version 4 (`rules/later_change_unblocks_old_fleet`, `rules/later_freeze_blocks_old_fleet`).

**Symptom.** After the upgrade, a new role for the requester or a new attribute of a resource made a fleet with a suspended reviewer redeemable. A freeze blocked an unreviewed fleet for an unrelated suspension.
A change of a role, an attribute or the policy between the approval and the upgrade also hid a reviewer.

**Cause.** The [first fix](unreviewed-fleet-blocked-after-upgrade.md) recorded the policy at the switch, but evaluated it with the current requester, resources and freezes. It also assumed that nothing had changed before the switch.

**Fix.** The switch records the registry, the freezes and the table of last changes, and only that record is evaluated. A value that may have changed since the approval excludes nobody:

| Changed between the approval and the switch | Counts as a reviewer |
|---|---|
| The policy or the requester; or unknown, since the request is older than the table's 7 days | Every principal |
| The resource or an ancestor | The holders of the roles of every permit in scope |
| Another principal | Also that principal, if any reviewer was needed |

**Rejected.** Counting every principal for every such fleet is simpler, but one revoked device would stop all unreviewed fleets at the upgrade.
Ignoring all conditions would do so wherever a revoked principal holds a role of a conditional permit. Evaluating all fleets at the switch is unbounded work in one block.

**Costs.** Snapshots hold a second registry until the last such fleet expires, at most 30 days. In the first row above, any inactive principal blocks an unreviewed fleet of version 3, which must then be requested again.

**Tests.** `TestNoChangeHidesTheReviewerOfAFleetFromRules2`, `TestFreezeAtTheSwitchNamesTheReviewersOfAFleetFromRules2`, `TestUnreviewedFleetFromRules3OutlivesLaterAndUnrelatedChanges`.

# An unrelated suspension could block an unreviewed fleet of rules version 3

Rules version 4 fixed this bug in part, and [approver proofs](../../approver-proofs.md) fix the rest. A model that tested rules version 4 found it by reading, and a Go test confirmed it. A fleet approved without reviews under version 3 got `requester_inactive` after the upgrade if a holder of a reviewer role was inactive, and either the policy now asked for that role, or a freeze forbade the action and a conditional `@reviewers` permit was in scope.
Conversely, a reviewed [fleet of version 2](fleet-from-previous-release.md) outlived a suspended reviewer who had lost the role, or whose role the policy had dropped.

**Cause.** In the state the two fleets are equal: neither has reviewers, and no snapshot says when version 3 began. The possible reviewers were derived from the policy and the roles in force at the redemption.

**Fix.** If such a fleet exists, the switch records the policy and the holders of its reviewer roles, until the last such fleet expires. The redemption evaluates that policy at the time of the request's ID, and a forbid does not change the result. [A second fix](later-change-alters-old-fleet.md) widened the record.

**What stayed open in version 4.** Two histories that need different answers can reach the switch with the same state. After a governance change the answer is the denial, which is wrong for an unreviewed fleet.
A freeze that ended before the switch leaves no record, so a fleet of version 2 outlives a reviewer whom only the freeze required. Assuming a freeze would instead block unreviewed fleets of version 3 that no freeze touched.
A member that starts from a snapshot may lack the approval's entry, so reading the log would make members disagree. Accepting every fleet without reviewers would let a fleet of version 2 outlive its reviewers' keys, which is worse.
An exact fix needs the approval's certificate in each redemption, and so a new kind of proof entry. The window is at most 30 days, and a denial consumes nothing.

**Tests.** `TestUnreviewedFleetFromRules3OutlivesAnUnrelatedSuspension` and `TestFleetFromRules2NeedsAReviewerWhoHasLostTheRole`. Two others were expected failures until the approver proofs:
`TestUnreviewedFleetFromRules3OutlivesAStricterPolicyBeforeTheSwitch` and `TestFleetFromRules2NeedsTheReviewerOfAFreezeThatEndedBeforeTheSwitch`.

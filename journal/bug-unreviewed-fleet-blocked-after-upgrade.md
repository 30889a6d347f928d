# An unrelated suspension can block an unreviewed fleet of rules version 3

This bug is open. A model that tested rules version 4 found it by reading, and a Go test confirmed it. A fleet approved without reviews under version 3 gets `requester_inactive` after the upgrade if a holder of a reviewer role is inactive, and either the policy now asks for that role, or a freeze forbids the action and a conditional `@reviewers` permit is in scope.

**Cause.** In the state, that fleet equals a reviewed [fleet of version 2](bug-fleet-from-previous-release.md): neither has reviewers, and no snapshot says when version 3 began.

**Fixes considered, none implemented.** A member that starts from a snapshot may lack the approval's entry, so reading the log would make members disagree. Accepting every fleet without reviewers would let a fleet of version 2 outlive its reviewers' keys, which is worse. An older row that only version 3 writes would date some fleets, but not all.

The denial consumes nothing, and affects only approvals from before the switch, for at most 30 days. A new request for the remaining resources is not affected.

**Test.** The expected failure `TestUnreviewedFleetFromRules3OutlivesAnUnrelatedSuspension`.

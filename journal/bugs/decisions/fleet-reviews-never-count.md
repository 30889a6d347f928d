# A fleet with all its approvals stayed pending

**Found by** a model that tested governance (`governance/fleet_reviews_never_count`).

**Symptom.** A `forbid` on reviews read a long list in each reviewer's attributes. Both approvals of a fleet of 700 were accepted, and it still needed "1 engineer".

**Cause.** `selectApprovers` evaluated all approvers within the work limit of one review, and dropped the rest.

**Fix.** Each approver has that limit, and only the forbidden ones share one. The approvers are evaluated only once they could fill every role.
Estimating a new request with the costliest holder of each role was rejected: one principal's long list would refuse everybody's fleets.

**Costs.** The last review can do the work of one review for each required reviewer, and is charged for one. A reviewer whose own evaluation exceeds the limit still gets `TOO_LARGE`.

**Test.** `TestFleetCountsApproversWhoseForbidsAreCostly`.

# A report applied a fleet's operation to all of its resources

A model that tested the release found it. With a policy that leases only breakers, a fleet of a breaker and a pump ended the pump's lease in the report, or left a released lease active.

**Cause.** A fleet's entry has only a summary of its effects, and the report applied that to each resource.

**Fix.** A fleet only possibly ends an operation. For the unexpired rows that depend on a fleet, the report builds the state at the end of its source once, and asks it as `get` does.
That costs a replay from the last snapshot. Denying mixed fleets in new rules would not have corrected existing entries.

`--resource` also listed such a fleet if it named an ancestor on which it had no operation. A fleet with one permit has its operation everywhere. For any other, the search builds
one past state for each policy, and decides by the scopes of the permits. Only if a condition reads the resource does it build the state before that very entry. The console's text search still lists the fleet.

**Tests.** `TestReportAppliesAFleetsOperationOnlyWhereThePolicyDoes` and `TestSearchOmitsAFleetWithoutAnOperationOnTheAncestor`.

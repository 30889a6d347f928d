# A report applied a fleet's operation to all of its resources

A model that tested the release found it. With a policy that leases only breakers, a fleet of a breaker and a pump ended the pump's lease in the report, or left a released lease active.

**Cause.** A fleet's entry has only a summary of its effects, and the report applied that to each resource.

**Fix.** A fleet only possibly ends an operation. For the unexpired rows that depend on a fleet, the report builds the state at the end of its source once, and asks it as `get` does.
That costs a replay from the last snapshot. Denying mixed fleets in new rules would not have corrected existing entries.

**Left.** `--resource` still lists such a fleet if it names an ancestor on which it had no operation. The expected failure is `TestSearchOmitsAFleetWithoutAnOperationOnTheAncestor`.

**Test.** `TestReportAppliesAFleetsOperationOnlyWhereThePolicyDoes`.

# The council ages approvals by a step of the wall clocks

**Problem.** After a [suspension of all hosts](suspended-hosts.md), only the current Go client refused an expired approval, and review periods lasted too long.

**Decision.** From rules version 6 the state has the offset of the wall clocks that a quorum has logged, and the indexes at which it rose. Each approval and pending request is also aged by the steps since its entry.

| Option | Verdict |
|---|---|
| The lag of f + 1, which policies use | The faulty members and one wrong clock could start and end it every 5 s, and each start would end every earlier approval. After a suspension of all hosts, the honest members are a quorum by themselves. |
| End them for good, as a discontinuity does | One bad time source would then destroy every pending request and reviewed approval. So the denial lasts only as long as the step, and a revocation is still accepted. |
| Deny with `policy_error`, as for a policy that reads the time | It is accurate whichever clock is right, but its description blames a policy. |
| Age everything by the step | Nothing new could be redeemed until the members restart. |

The statements take about a second, and a device that has retried throughout the suspension arrives in that second. So a member that sees an unlogged step admits no redemption and no approving review, for at most 10 s.

**Wrong guesses.** My first version kept only the lag and the index of its last increase. A model that tested it found two faults. A further step of 6 s aged fresh approvals by the whole lag of two hours.
And in a log that was ahead, a suspension only made the lead smaller, so it aged nothing. `TestApprovalIsAgedOnlyByTheStepsAfterIt` shows both.

**Limits.** A faulty member can have [neither ordered](bugs/time/stepped-clock-stalls-bare-quorum.md) in that second, but faulty members can hide the step if an honest member was not suspended or is down. The Go client's own check covers both.
If the step was an error, `get` reports an approval as expired that becomes usable again. Leases, freezes and quotas still last too long, which is the safe error.

A new member has logged no step, and counts like one that was not suspended. It cannot vote at the log's time either, and once f + 1 have the right time, the others follow them and the log's time with it.

## The paths that decide on periods and attempts

| Path | Tests |
|---|---|
| A new action, a fleet and a later window | `TestValueOfAnotherTypeEvadesNoNarrowPermit`, `TestTimeLagOrLeadLiftsNoRestrictionOfAGrantedRole`, `TestLaterWindowIsDeniedIfATimeLagOrLeadLeavesNothingOfIt` |
| A review, the decision after it, a recheck, and the reported progress | `TestNoReviewApprovesAWindowAfterTheRequestersExpiry`, `TestTimeStepOfAQuorumEndsEarlierReviewPeriods` |
| A redemption by certificate, by citation, of a fleet and after a failure; a revocation; the reported cause | `TestTimeStepOfAQuorumEndsEarlierApprovals` |
| A reader | `TestRoleLastsThroughTheBoundOfAdjacentGrants` |
| The help desk, a proposer and a pending revocation | `stolen_key_test.go` |
| A replay and a restored snapshot | The harness of `state` runs both for these tests. |

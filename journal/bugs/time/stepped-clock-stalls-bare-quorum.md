# One stepped clock stalled a bare quorum, and a late review still counted

**Found by** the model that wrote the [previous fix](faulty-member-redeems-before-step-is-logged.md), as its cost and its remainder.

**Symptom.** With one of four members down, a step of another's wall clock held up every block from the first redemption on, for 10 s, and replaced the leader.
After a step of all clocks, a Byzantine leader had an approving review counted whose period had ended.

**Cause.** A member took every step for a suspension of all hosts, and waited for statements that no quorum would make. The vote tested only for redemptions.

**Fix.** The member asks its peers, in the poll that it already made, and votes again once f + 1 have no unlogged step. One of those is honest and was not suspended, and the promise never covered that case.
Only a round that started after the step counts. Approving reviews now wait wherever redemptions do.

| Option | Why not |
|---|---|
| Vote if the approval is valid by the wall clock too | A step of an hour makes every approval look expired. |
| Require a new refutation after each step | A clock that keeps stepping would never get one. A refutation counts for 3 s, and it takes f + 1 members with one to weaken the check. |

**A mistake.** At first a reply counted only a step of the last 10 s. A model that tested it resumed two hosts 14 s before the others, whose step those two then refuted, and expired approvals were redeemed. A reply now reports any unlogged lag.

**Cost.** The stepped member's vote waits for up to 100 ms and a round trip. An approving review waits about 3 s after a time discontinuity, as a redemption does.

**Tests.** `TestOneSteppedClockBesideOtherFaultsDelaysNoRedemption`, `TestHostsThatResumeEarlyRefuteNoTimeStep` and `TestFaultyLeaderCountsNoReviewBeforeATimeStepIsLogged`.

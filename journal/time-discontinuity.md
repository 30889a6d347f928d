# An outage that nobody measured ends the approvals

**Problem.** In a log that is ahead of the clocks, [two kinds of outage](bugs/time/approval-outlives-outage.md) did not age approvals. The readings fit an outage of any length,
so no estimate is safe. The only right answer is to treat the outage as unbounded.

**Decision.** A member's clock has a *discontinuity* if it starts with a stored lead or behind the log, or if it drops over 16 s of lead in a halt. It survives a restart, through `data/log-lead`.
From rules version 5 such a member admits no redemption, and delays its vote for a block that accepts one. Other requests go on. The discontinuity ends in one of two ways:

- f + 1 peers without one report a council time that the member has reached. That covers a restart in turn, and one member with a slow clock.
- The log ends the earlier approvals. After 2 s the member logs a statement with the log's size at its first commit, and the state takes the highest size that f + 1 members reach.

Among 2f + 1 honest members, either f + 1 have no discontinuity, or f + 1 log a statement. Those with the lowest sizes are then covered, and together with the unaffected they are f + 1, who end it for the rest.

| Option | Verdict |
|---|---|
| Count f + 1 statements, end all approvals, and reset the count | A late honest statement stays in the count, so f faulty members could end all approvals at a time of their choice. |
| End the approvals before the statement's own entry | A faulty member could hold an honest statement back, and log it days later. The signed size fixes what it can end. |
| Take the log's size at the start | A member that lags would be satisfied by the discontinuity of an earlier outage. |
| Refuse redemptions only at admission | A leader that never saw the lead, or a faulty one, would still get the votes. |
| Also end leases, freezes and quotas | A restriction that lasts too long is the safe error. |
| Block redemptions under earlier rules too | No statement could end that, so a full restart would stop all redemptions until the switch. |

**Wrong guesses.** A confirmed correction of a slow clock also drops the lead, and looked like a halt; the step now keeps the earlier state if council time is continuous.
A genesis that is dated in the future gave every founder a discontinuity, so the first block ends it.

**Costs.** After a stop of all members of such a log, redemptions wait about 3 s, and every approval must be requested again, also after a stop of one second.
A council whose log was never ahead pays one comparison for each redemption. `get` still prints the approval's own `expires_at`, with the blocking reason `approval_expired`.

**Limits.** If the clocks are corrected during an outage that is longer than their error, no member ever sees a lead, and nothing shows the doubt. Review periods last longer by up to the lead.

**Tests.** An expected failure required the outage's length, which nobody can know. `TestOutageThatHidesAClockCorrectionOpensADiscontinuity` has the same two outages,
and `TestOutageThatHidesAClockCorrectionEndsApprovals` requires the denial from real members. See also `TestCorrectionOfTheClocksInTurnKeepsApprovals`, `time_discontinuity.txt`,
`internal/consensus/clock/lead_test.go` and `internal/state/time_discontinuity_test.go`.

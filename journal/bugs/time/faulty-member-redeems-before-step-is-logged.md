# A faulty member redeemed an expired approval just after a suspension of all hosts

**Found by** a model that reviewed the [time step](../../time-step.md).

**Cause.** Only admission waited for the members' statements, so a faulty leader or origin had the redemption ordered first.

**Fix.** A member that sees an unlogged step also votes for no block that accepts a redemption, and as the leader defers them, as it does in a time discontinuity.

**Cost.** If a quorum never logs the step, that member casts no such vote for 10 s. Beside f other faults, one stepped clock then held up the council, until it [asked its peers](stepped-clock-stalls-bare-quorum.md).

**Also fixed.** After a time discontinuity, `get` printed the `expires_at` of an approval that had ended. It now omits it.

**Left.** Leases, freezes and quotas last too long until the members restart, and no fix is safe: a member cannot tell a suspension from
a bad time source, which would then lift every freeze. Where the two times disagree, the council takes the one that denies.

**Tests.** `TestFaultyMemberRedeemsNoApprovalBeforeATimeStepIsLogged` and `TestOutageThatHidesAClockCorrectionEndsApprovals`.

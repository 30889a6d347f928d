# A suspension of all hosts prolonged approvals and review periods

The manual stated it as a caveat. Only the current Go client compared the wall clocks, so any other redeemed an expired approval.

**Cause.** Redemptions and reviews were judged by the log's time, which omits the suspension.

**Fix.** From rules version 6 they are also judged by the [time step](../../time-step.md).

**Test.** `time_step_test.go` in `state`, and `TestStepOfAllClocksEndsAnApprovalForEveryClient` on real members.

# `GetHistory` gave an excluded approver the approval's certificate

**Found by** a model that tested the [fix of withdrawals](excluded-approver-cannot-withdraw.md), which had caused it (`governance/excluded_approver_reads_approval`).

**Symptom.** An approver who had lost every role polled `GetHistory`, and received 7 of 20 approvals that `get` refused.

**Cause.** The right to read a request in order to withdraw ends with its decision, but a call checks access in the state from its start, and reads the log as it is now.

**Fix.** `CanWithdrawFromEntry` grants only the pending entry, and is not consulted for a decision. `GetHistory` checks access to a decision that it finds.
For a pending request it returns only citations from before its lookup, since a later redemption would hold the certificate.

**Costs.** One more access check in the history of a decided request.

**Test.** `TestExcludedApproverReadsNoDecisionThatIsLoggedDuringItsCall`. The limit on citations has no test of its own.

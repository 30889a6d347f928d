# An extension restored a key whose revocation was pending

A model that tested the next release found it. The proposal of an expired administrator was also denied, where a suspended one's stays pending.

**Cause.** Both rules tested only for a suspension.

**Fix.** From rules version 6, a new period suspends such a key, and the proposal waits. A model that tested this found that the start of a period restored the key too, so before a start the proposal itself suspends it.

**Test.** `TestNewPeriodRestoresNoKeyWhoseRevocationIsPending`, `TestStartOfAPeriodRestoresNoKeyWhoseRevocationIsPending` and `TestProposalOfAnExpiredAdministratorStaysPending`.

# A passkey withdrew the approval of a key in a file

A model that tested the release found it. The passkey first approved, which replaced that approval, and then denied.

**Cause.** The replacement did not apply the rule on withdrawals.

**Fix.** It does from rules version 6.

**Test.** `TestPasskeyCannotReplaceTheApprovalOfAnotherKind`.

# A report showed an approval as unused after a time discontinuity

A model that tested the release found it. `get` said that the approval was blocked, and the report said `unused`.

**Cause.** The report ignored the members' statements, and used only the expiry time.

**Fix.** It counts the statements as the state does, and marks the earlier approvals as expired at the end of the source. The search index has no statements, so an indexed report also takes the index from the snapshot with the roots.

**Test.** `TestReportEndsTheApprovalsBeforeATimeDiscontinuity`.

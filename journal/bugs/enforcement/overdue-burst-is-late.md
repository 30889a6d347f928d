# The notifier posted only five warnings a second

**Found by** a model that tested the notifier with real members.

**Symptom.** After 500 uses of break-glass, the last `break_glass.overdue` came 57 s after its deadline.

**Cause.** Each poll of the log posted one warning, so that many would delay no event, and then slept for the rest of its 200 ms.

**Fix.** The notifier posts warnings until its next poll is due.

The same model found two more. A failed listing replaced every scheduled deadline with a retry after a minute, and now retries after 5 s while a use is due.
Between two shifts a key lists no use, so the cursor forgot what it had posted, and posted it again in each shift. It now keeps the latest 4,096 of those.

**Tests.** `TestBurstOfOverdueUsesIsPostedWithinSeconds`, `TestOverdueUseIsPostedSoonAfterAFailedListing` and `TestOverdueUseIsNotPostedAgainInTheNextShift`.

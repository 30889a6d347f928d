# The notifier posted only five warnings a second

**Found by** a model that tested the notifier with real members.

**Symptom.** After 500 uses of break-glass, the last `break_glass.overdue` came 57 s after its deadline.

**Cause.** Each poll of the log posted one warning, so that many would delay no event, and then slept for the rest of its 200 ms.

**Fix.** The notifier posts warnings until its next poll is due.

**Test.** `TestBurstOfOverdueUsesIsPostedWithinSeconds`.

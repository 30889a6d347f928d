# Two cancelled rotations left a key suspended

A model that tested the release found it. After a false alarm, `resume` did not restore the key.

**Cause.** One row stood for several proposals, and counted until the last deadline.

**Fix.** From rules version 6 each proposal has a row, up to 8 for a key. Beyond that the shared row remains, which errs towards the suspension and bounds the work.

**Test.** `TestCancelledRevocationsSuspendNoKey` and `TestRevocationBeyondTheRowsOfItsKeyStillSuspendsIt`.

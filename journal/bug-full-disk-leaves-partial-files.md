# A full disk left partial files that blocked the next attempt

**Found by** a model that tested durability.

**Symptom.** Each start with a damaged `log/active` filled the disk with another partial `log/damaged`. `keygen` left an empty key, and then refused to run.

**Cause.** Neither removed its output after an error.

**Fix.** Both do. The member still exits until the disk has room for the copy, since that may hold the last intact frames.

**Tests.** `TestFailedCopyOfADamagedSegmentTakesNoSpace` and `TestFailedWriteKeyPairCanBeRepeated`.

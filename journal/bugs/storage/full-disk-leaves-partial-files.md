# A partial copy of a damaged segment filled the disk

**Found by** a model that tested durability.

**Symptom.** Each start with a damaged `log/active` filled the disk with another partial `log/damaged`.

**Cause.** The copy was not removed after an error.

**Fix.** It is removed. The member still exits until the disk has room for the copy, since that may hold the last intact frames.

**Test.** `TestFailedCopyOfADamagedSegmentTakesNoSpace`.

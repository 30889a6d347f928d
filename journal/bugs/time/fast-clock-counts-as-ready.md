# A member whose clock was 3 to 5 s ahead was ready but could not vote

**Found by** a model that tested the runbooks.

**Symptom.** The guard of a replacement counted the member, and the council halted.

**Cause.** Health allowed a block age of 5 s, and voting 3 s.

**Fix.** A member is not ready if the last block was over 3 s old at its commit and the member did not vote for it. A limit of 3 s on the present age would also flag every slow commit and short pause.

**Test.** `TestMemberWithAFastClockIsNotReady`, and `test/cases/runbooks/fast_clock_counts_as_ready.py`.

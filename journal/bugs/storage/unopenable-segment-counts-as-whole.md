# A segment that could not be opened counted as part of a whole log

**Found by** a model that tested the storage.

**Symptom.** With one sealed segment owned by root on three of four members, `status` counted four whole logs and `doctor` passed.

**Cause.** Only a missing file and a bad sector were damage. Any other error also ended the scrub's pass.

**Fix.** Every error of the operating system at the opening of a segment is damage, except a shortage of descriptors or memory. The repair then replaces the file with verified frames.
EUCLEAN counts as a bad sector, and the scrub goes on after other errors.

**Test.** `TestSegmentThatCannotBeOpenedIsAGap`.

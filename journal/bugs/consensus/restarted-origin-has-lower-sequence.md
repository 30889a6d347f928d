# A member that had lost its disk never rejoined while the log was ahead of the clocks

A model that tested the fifth release found it on real processes. The member caught up, and then waited to rejoin for as long as the view lasted.

**Cause.** A manifest's sequence is the council time. Before its catch-up, the new process had an earlier one than its predecessor, so the peers ignored its manifest. An origin makes no other manifest while its last lacks a QC.
A machine that returned with its clock set back had the same fault.

**Fix.** An origin replaces its manifest once an accepted or committed cut names another of its own with an equal or higher sequence.

**Test.** `TestOriginReplacesAManifestThatItsEarlierProcessHasPassed`.

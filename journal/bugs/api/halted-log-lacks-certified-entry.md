# No command showed the last certified entries of a halted council

A model that tested durability killed all members just after an approval, and two of four stayed down. `member inspect` counted the approval's entry, but no export held it.

**Cause.** The survivors had the block only in their WALs, under a lock. A log serves blocks with a commit QC, and that QC had reached no disk.

**Fix.** `member inspect` lists the entries after the stored log, in the record format of an export, and the runbook keeps that output with the export.

Putting them in the log is impossible: no quorum is left to sign the commit QC, and a survivor cannot tell whether a locked block was ever certified.
Syncing the QC before each answer would add an fsync to every request, and would store it only on the answering member, which may be among the lost ones.

**Test.** `TestInspectListsTheEntriesThatOnlyTheWALHolds`.

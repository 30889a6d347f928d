# A council that had been halted for 30 days uploaded no old segment

**Found by** a model, in the rule that keeps a removed machine from undoing a deletion in the archive.

**Symptom.** The survivors of such a council did not save the start of their log to an archive, although no retention was set.

**Cause.** A member without a recent block assumed that the others could have set a retention, and that its notice period had ended.

**Fix.** A member that knows of no retention always uploads. If it was only cut off, it deletes those objects again once it has caught up.

**Tests.** `TestMemberWithoutARetentionAssumesNoDeletionAfterALongHalt` and `TestRemovedMachineDoesNotUndoADeletionInTheArchive`.

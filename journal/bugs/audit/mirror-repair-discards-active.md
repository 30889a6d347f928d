# The repair of a mirror's last sealed segment discarded its intact `active`

**Found by** a model that tested the audit (`auditing/mirror_repair_discards_active`, and a lead).

**Symptom.** After damage in the last sealed segment, `audit mirror` first deleted up to a million intact later entries. If it was interrupted, they stayed
unreadable. And while no source had a damaged segment, a mirror copied no new entries.

**Cause.** `repairFiles` filled only the gaps between intact segments, and a `CopyWriter` truncates an `active` that does not follow the last of them. Any failure of a gap ended the pass.

**Fix.** The gap before `active` is filled like the others, unless the source shows that `active` is of another log. An unreadable gap fails the pass after the new entries are copied.

**Cost.** A check of the files reads `active` twice. While a gap is open, each pass of `--follow` checks every file, as it did before.

**Tests.** `TestFailedRepairOfLastSegmentKeepsActiveFile`, `TestMirrorGrowsWhileNoSourceHasItsDamagedSegment` and `TestRepairReplacesActiveFileOfAnotherLog`.

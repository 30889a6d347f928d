# A faulty member made a mirror unreadable by leaving out QCs

**Found by** a model that tested the audit commands.

**Symptom.** The update succeeded, and every read of the mirror failed with "no QC within 134217728 bytes". No update repaired it.

**Cause.** Readers bound the distance between QCs, and the writer did not.

**Fix.** The writer and the check of existing files apply the [bound of a restore](../storage/eviction-accepts-invalid-qc.md). A reader treats such a run as
damage, so `--archive` turns to the members.

**Test.** `TestCopyWriterRefusesALongRunWithoutAQC`.

# A response of 3 MB made an auditor allocate 7 GiB

**Found by** a model that tested the audit commands.

**Symptom.** The member sent frames of half a million empty entries, without a QC.

**Cause.** The chunk's limit counted two bytes for each.

**Fix.** An entry counts at least what it takes in memory, here and in a member's catch-up.

**Test.** `TestEmptyEntriesCountTowardsAChunksMemory`.

# Eviction accepted an archived copy whose QCs were invalid

**Found by** a model that tested the storage.

**Symptom.** One member uploaded a segment with the right entries and wrong signatures. Every member then deleted its own file, and no audit or
catch-up got past that segment.

**Cause.** Eviction, the archive's scrub and reads of evicted frames compared hashes with the local index, and no hash covers a QC. A restore and an
auditor do verify the QC.

**Fix.** All four now pass through `verifyFetchedFrame`, and a restore and `VerifyCopy` share `frameSequence`. That also refuses a copy with its QCs
removed. A restore had allowed 128 MiB of compressed frames without a QC, about twice what a reader buffers. The limit is now 48 MiB of encoded and
decoded bytes, so that two runs that meet at a segment's end fit a reader's 128 MiB.

**Rejected.** Requiring a QC wherever the local frame has one: honest members store different QCs, so they would replace each other's objects, and a
`read_only` member would never evict. **Cost.** One QC verification for each frame read from the archive.

**Test.** `TestDamagedObjectIsReplacedBeforeEviction/QC_signature`, the same row of both scrub tests, and `TestCopyWithoutItsQCsIsRefused`.

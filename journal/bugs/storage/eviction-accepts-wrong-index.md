# Eviction accepted an archived copy whose index was wrong

**Found by** a model that tested the storage.

**Symptom.** An object had a wrong frame offset under a valid page checksum. All members evicted the segment, and none could prove the entries of that
frame.

**Cause.** Only the checksums of the object's index were verified, and the download used only its first and last record.

**Fix.** `VerifyCopy` builds the index from the downloaded frames, and requires the rest of the object to equal it, in today's form or in that of the
first release.

**Test.** The rows `frame_offset` and `Merkle_node` of `TestDamagedObjectIsReplacedBeforeEviction` and of both scrub tests.

# One damaged frame in `active`, or one missing segment, made a whole source unreadable

**Found by** a model that tested the storage (`storage/damaged_mirror_as_source`).

**Symptom.** Two mirrors with different damaged frames could not repair each other. A mirror or a copy of the archive that lacked an old segment refused a search of its last entries.

**Cause.** `OpenCopy` required files that lead from the genesis to the tail. Only damage within a sealed segment was reported by the read that needed it.

**Fix.** A copy records each missing range, and indexes the frames after damage in `active` with the code of a member's start. A read within a gap reports its first index, so a replay fails as before.
Overlapping segments and a damaged `mirror.json` still fail at once.

**Tests.** `TestMirrorsWithDamagedActiveFilesRepairEachOther` and `TestSourceWithoutASegmentServesTheOthers`.

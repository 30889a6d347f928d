# A member verified a membership without reading a segment that was copied into a gap

**Found by** a model that tested the fifth release.

**Symptom.** An operator copied a damaged file into a gap on every member that stayed. After their restart they logged their verification, and `doctor` released the only intact disk.

**Cause.** The stored progress of the verification was held back at damage, but not at a missing segment, which only a verified download was expected to fill.

**Fix.** It is held back at every gap on the local disk, also at one that appears in the part that was read.

**Cost.** A member that is restarted during its backfill reads its log again.

**Tests.** `TestVerifyLocalReadsAFileThatWasCopiedIntoAGap`.

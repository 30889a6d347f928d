# A scan that outlasted a key rotation accused every member

**Found by** a model that tested the audit commands.

**Symptom.** At its last chunk, an export reported all four honest members for damaged data.

**Cause.** The frame of the scan's tip had gained a later QC, whose keys were now retired. Its root could not be a prefix of the tip's.

**Fix.** A header beyond the tip is proved against the tree of the seal that retired its keys.

**Test.** `TestRotationDuringAScanAccusesNoMember`.

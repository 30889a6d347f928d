# A faulty member made exported checkpoints unreadable for other verifiers

**Found by** a model that tested the audit commands.

**Symptom.** It appended 100 signature lines of unknown keys, which reached tile exports and proofs.

**Cause.** The note was stored as received.

**Fix.** The reader encodes it again from the verified cosignatures.

**Test.** `TestCheckpointKeepsOnlyVerifiedLines`.

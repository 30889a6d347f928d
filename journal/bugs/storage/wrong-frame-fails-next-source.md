# A wrong frame from a failed peer made the next peer's backfill fail

**Found by** a model that tested durability, by reading.

**Symptom.** A faulty peer sent one forged frame and closed the stream. The honest peer that resumed the download was blamed for the mismatch.

**Cause.** The frames of an interrupted restoration are not authenticated yet, but every error counted against the current source.

**Fix.** If a resumed restoration fails verification, the same source gets one attempt from the segment's start.

**Test.** `TestWrongFrameOfAFailedSourceDoesNotFailTheNextSource`.

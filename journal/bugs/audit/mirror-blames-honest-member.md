# A faulty member stopped a mirror, and an honest one was named

**Found by** a model that tested the audit commands.

**Symptom.** It merged the last two frames of a chunk. The hole showed in the next chunk, whose source was blamed in every attempt.

**Cause.** The frame that extends beyond a chunk was dropped unchecked.

**Fix.** Each frame's interior is checked when it is received. A read that was cancelled is never reported as damage.

**Test.** `TestMergedFrameIsTheFaultOfItsSource`.

# Parallel chunks made a replay fail on a slow link

**Found by** a model that tested faults reported for comparable systems.

**Symptom.** With four workers on 1.1 Mbit/s, it exited 4 after two minutes.

**Cause.** A chunk had two minutes in all, and a timeout discarded its frames.

**Fix.** At that timeout the chunk ends at its last QC, and the scan continues from there. That alone still failed, because one stream waited over 10
s for a frame behind the others. A stream now stalls only if its member sends no byte on any.

A starved stream then reached the two minutes without any QC, so the timeout is two minutes for each worker.

**Test.** `TestSlowChunkKeepsItsCertifiedPrefix` and `TestFrameMayTakeLongWhileItsMemberSendsBytes`.

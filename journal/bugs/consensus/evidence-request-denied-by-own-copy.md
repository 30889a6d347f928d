# The first submission of evidence was sometimes denied as a repeat

**Found by** a run of the tests under the race detector.

**Symptom.** `evidence submit` exited 3 with `already_convicted`, although nobody else had the proof.

**Cause.** A member adopts the proof in a forwarded request, and submits it at its next heartbeat. That copy could be ordered first.

**Fix.** A member holds its copy back while it times an active principal's request with a proof against that key.

**Test.** `TestOwnCopyOfEvidenceDoesNotOvertakeItsRequest`.

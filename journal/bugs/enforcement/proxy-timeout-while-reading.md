# `proxy` answers 504 while a slow service still reads

**Found by** a model that tested the fixes of enforcement.

**Symptom.** A service that read under about 9 kB/s timed out. This is a regression.

**Cause.** The timeout does not count a shrinking send queue as progress.

**Fix.** Progress is measured at the connection: a write, a read, and on Linux a change of the send queue. So a response 102 counts too, and a small
body is again sent in one write with its header. A call that stalled after its response header had no bound; it is now closed 5 minutes after the timeout.

**Test.** `TestDrainingSendQueueResetsUpstreamTimeout`, `TestInterimResponseResetsUpstreamTimeout`, `TestSmallRequestIsSentInOneWrite` and
`TestCallThatStallsAfterResponseHeaderIsClosed` in `enforce`.

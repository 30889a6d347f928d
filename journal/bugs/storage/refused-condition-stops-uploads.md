# A server that refused `If-None-Match` with the status 400 got no uploads

**Found by** a model that tested the fifth release.

**Symptom.** Each pass uploaded a whole segment, was refused with the code `NotImplemented`, and aborted it.

**Cause.** The completion was repeated without its condition only after the status 501.

**Fix.** It is also repeated after a 400 that is not transient, whatever its code. A request with another fault then fails again.

**Tests.** `TestMembersThatShareABucketStoreOneCopy`.

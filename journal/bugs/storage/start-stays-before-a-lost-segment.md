# A member that returned under a hold kept its start before a segment that was gone

**Found by** a model that tested the operators' tools.

**Symptom.** The member had been down while the others deleted a segment that it had evicted, and its object. `audit mirror --member` then exited 4 for as long as the hold lasted, and `BulwarkArchiveBehind` could not clear.

**Cause.** The start passed a missing file, but the index of the evicted segment counted as present.

**Fix.** The start also passes an evicted segment whose object is lost. The earlier segments stay, and audits [read them](../audit/audits-skip-held-segments.md). The archiver ignores that segment until a peer supplies it.

**Test.** `TestStartPassesAnEvictedSegmentThatIsLostUnderAHold`.

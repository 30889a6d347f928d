# A stalled archive cost a member 90 s for each missing segment

**Found by** a model that tested the storage.

**Symptom.** A member that lacked a segment of its deduplication window voted after 98 s, although its peers had the segment.

**Cause.** A repair always asked the archive first, three times for 30 s, and remembered nothing. An eviction also held the restore's mutex during its
download.

**Fix.** Peers come first while the member has no state, and after a slow failure of the archive for twenty times its duration. The archive is still
asked when the peers fail. A read from it ends after 30 s without a frame. Eviction downloads without the mutex.

**Test.** `TestStalledArchiveCostsOneTimeoutAfterTheStateIsRestored`, in simulated time.

**Correction.** With peers always first, a snapshot start no longer spared them, and `TestRunningMemberBackfillsFromTheArchive` failed. A member without a
state now uses the archive if it lists the segment within 3 s.

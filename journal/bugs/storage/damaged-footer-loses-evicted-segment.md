# An evicted object with a damaged footer was unreadable, although its frames were intact

**Found by** a model that reviewed the [log store](../../log-store.md).

**Symptom.** With one shared archive and a retention on every member, one flipped bit in a footer or an index page made a million entries unavailable.

**Cause.** Every read located its frames through the object's own index.

**Fix.** A reader that finds the index damaged scans the object from its start. The member reports the object, restores the segment from it, and
uploads it with a new index.

**What cannot be fixed.** Whoever can overwrite the only copy of a frame destroys it. No code on a member can recompute entries from their hashes.
The archive no longer has the only copy, since each segment now has f + 1 [holders](../../segment-holders.md).

**Test.** `TestEvictedObjectWithADamagedFooterIsRestoredFromItself`.

# An archived object of 0 bytes was never replaced

**Found by** a model that tested the storage (`storage/empty_object_is_never_replaced`).

**Symptom.** A member neither uploaded the segment again nor evicted it, and `audit --archive` failed instead of using the members.

**Cause.** `openRange` requested the empty range, and the server's 416 counted as a failed request.

**Fix.** An empty range is damage, as one beyond the object is. It costs nothing.

**Test.** `TestEmptyObjectIsDamage`.

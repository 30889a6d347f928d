# An expired key could read its principal's entries from a halted or cut-off member

**Found by** a model that made the checker of `test/promises` strict, while it asked how stale a conflict may be.

**Cause.** A request with a logged ID and other content gets a conflict, which holds the logged entry. A member hid that entry only from a signer that was inactive at the time of its last block.
That time stops while the council is halted or the member is cut off. Reads already applied the member's own clock, so `Get` was refused where the conflict was served.

**Fix.** A submission uses the same rule as a read. If the signer has expired only by the member's clock, other content gets `NOT_READY`, since a later block may have extended the period. An exact retry still gets its entry.

**Test.** `TestExpiredSignerGetsOnlyTheEntryOfItsOwnRetry`. The checker reports a conflict from 3.5 s after the expiry was certified.

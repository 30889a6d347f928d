# A member voted from a copy of another member's WAL

**Found by** a model that tested the runbooks.

**Symptom.** A member whose disk was seeded from a peer's `data/` voted with no rejoin. It could have contradicted its own lost votes or lock.

**Cause.** Nothing compared the signer of the WAL's votes with the member. A later vote of the peer covered the member's own in the rollback check.

**Fix.** A WAL with a signature of another member ID makes an observer. As with an unreadable WAL, the files stay until the rejoin is committed, so more than f swapped disks can be swapped back.
No format changed. A WAL without a signature, or of an earlier holder of the ID, equals an old backup, which the rollback check handles.

**Test.** `TestWALOfAnotherMemberMakesAnObserver`.

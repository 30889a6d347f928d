# A member kept running after a failed fsync of `data/`

**Found by** a model that tested the storage.

**Cause.** It only logged a failure to store `checkpoint` or `log-lead`, although [storage.md](../../../docs/storage.md) says that it exits. Only a quorum can make a checkpoint again.

**Fix.** Both failures stop the member. It still retries the write of evidence, which an exit would lose, and of the second copy of `council.json`.

**Cost.** A member that cannot replace one of the two files stays down until the file is moved away.

**Test.** `TestFailedWriteOfTheCheckpointStopsMember` and `TestFailedWriteOfTheLogLeadStopsMember`.

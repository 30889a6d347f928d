# A legal hold did not stop a deletion that had begun

**Found by** a model that tested the fifth release.

**Symptom.** A member went on deleting the archive's objects, which were the last copies, 10 and 20 s after every member knew of a hold.

**Cause.** The hold was tested once, before a call that could take an hour. The local deletion had the same mistake: it could wait for a peer's Merkle nodes and for a download,
and then removed thousands of files. It also removed `partial-*` files under a hold.

**Fix.** Every removal of a segment, a snapshot, a partial segment or an object first calls `Store.CanDelete`. The start of the log moves by at most 16 segments at a time.
See [the design](../../deletion-limit.md).

**Tests.** `TestEachDeletionOfAnObjectChecksTheLimitInForce`, `TestHoldStopsADeletionAtEveryStep` and `TestHoldDuringTheFetchOfTheEdgeKeepsEveryEntry`.

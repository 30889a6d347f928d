# A member panicked when its disk returned after a long stall

A model that tested the core blocked one follower's fsync for 36,000 blocks. When it returned, the member panicked on encoding 72,076 votes in one message.

**Cause.** A follower commits on its peers' votes, so it went on adding two votes and a block for each height to the signer's next batch, which had no bound.
Peers refuse a message of over 1,024 votes, and the WAL a batch of over 1 GiB.

**Fix.** The replica suspends its core while that batch holds 512 votes or 48 MiB, as it does for a lagging log store. It then says that it is syncing, so its
peers use it neither as a relay nor as the leader, and it refuses requests. It catches up once the disk returns. A batch holds the peers' watermarks once,
instead of once for each second of the stall.

Withholding only the votes was rejected: the blocks, and then the QCs above them, would still have filled the memory.

**Cost.** A member whose single fsync outlasts 256 blocks, or 2.5 s at the highest rate, serves no submissions until it has caught up.

**Test.** `TestStalledWALBoundsTheSignersBatch` in `internal/sim`. `TestSeedsWithStalls` adds such faults to random schedules.

# A member's WAL could lack the ancestors of a block that it voted for

[crash-recovery.md](../../crash-recovery.md) listed this as a limit. After a crash of all members, such a survivor's disk did not lead to its last vote, so a successor built from it could lack certified decisions.

**Cause.** Only a voting member wrote committed blocks to its WAL. One that had just started or rejoined could vote up to 500 ms before the log held the blocks that it had committed until then.
A bulk catch-up whose last round failed could also end without a sync.

**Fix.** Every commit adds its blocks to the next WAL batch, and a catch-up always ends with a sync. A member with an unreadable WAL holds the blocks in memory until the log has them, or its rejoin replaces the WAL.
So each vote follows a durable copy of all ancestors of its block. Waiting for a log sync before the first vote was the alternative, but commits go on during that sync.

**Cost.** An observer now writes blocks to its WAL, with one fsync for each MiB. A voter does no more than before.

**First attempt.** It synced each block of a member that did not vote. That changed the simulator's random delays, and `TestFloodingPeerIsPassedOverAsLeader` failed for [a cause of its own](../consensus/echo-names-flooding-leader.md).

**Tests.** `TestWALHoldsTheBlocksCommittedBeforeTheFirstVote`, `TestCatchUpEndsWithADurableLog` and `TestRejoinStoresTheBlocksThatTheLogLacks`.

# A slow member fell behind for good, and stayed `voting`

**Found by** the lab's check of P2, in runs of `steady-light --redeem 0.9` with a machine for each member. A member whose host withheld 2.5 of its 4 cores was 11 s behind after 30 s, and started no catch-up.
On one machine it shows with 7 members at 600 requests a second, if one shares a core with 12 busy loops: 137 blocks behind after 15 s.

**Wrong guess.** I expected a backlog in its sockets, which would have hidden the council's height from it. Its trace showed the cut of height 747 while it committed 460, so it knew.

**Causes.** Its trace and CPU profile showed three.

1. Bulk catch-up started only if a block was missing. The member had fetched each block in time, and "the execution of held blocks has no timeout" applied for ever.
2. A certified block needs no check of its clients' signatures, which is what should let such a member catch up. But a block that might hold a change set went to the verifier, and any review counted as that.
   With 3% of the requests reviewed, nearly every block did. That took 15% of the member's CPU time, and a turn of the consensus goroutine for every two blocks.
3. It asked a peer for cuts in every tick, and dropped them as too far ahead. Each of those peers passed on its next cuts too, so it got each cut about eight times.

**Fix.** A member starts bulk catch-up once a commit QC and the logs of f + 1 peers are over 128 blocks ahead, whatever it holds. The QC alone is not enough, since after a power loss all members may be replaying its blocks from their WALs.
Only an administrator's request can hold a change set that the verifier checks. A member asks for no cut that it would drop.

**Remainder.** A machine that is too slow for the load alternates between `voting` and `syncing`, and is up to 128 blocks behind while it votes. [It tells its clients](../../slow-origins.md) to use other members.

**Tests.** `TestMemberThatItsPeersOutrunCatchesUpInBulk`, `TestOnlyTheReviewOfAnAdministratorMayHoldAChangeSet` and `TestLaggingMemberAsksForNoCutThatItWouldDrop`.

# A clock step made members that had missed a rotation store forged blocks

**Found by** a model that checked recorded runs against the promises.

**How it showed.** Two of seven members were cut off during a rotation. The retired keys leaked 31 s later, and the two members' wall clocks were stepped back to the partition. Both committed the adversary's blocks.
A log that was 45 s ahead had the same effect without a step, once the clocks reached its stale tips.

**Cause.** A member counted a peer as current if the time of the peer's tip was within 5 s of its own wall clock. One stale peer and f Byzantine addresses then confirmed the retired membership. The same test renewed a confirmation with each block.

**Fix.** The peer judges itself: it is current if it has a confirmation and a recent tip. `tipClock` adds a lower bound of the log's time that only the monotonic clock moves: the wall time at the start, and the highest council time since, less
3 s and the 1% by which a lead shrinks. The wall clock can now only make a block old. An answer over the API counts only towards a quorum.

**Rejected.** "Has just committed a block" is not enough, since an adversary can feed old blocks slowly. Neither is steady time: it follows a step that such a block confirms.

**Clients and audits** use no clock for this. They count a member that has just committed, which it can only do under its own confirmation.

**Costs.** A member of 263f522 never says that it is current, so beside those a poll needs a quorum. So does a new member's poll. A member that started with a clock over 5 s fast polls every 2 s until it restarts, as all do in a log that is ahead.

**A start in the past.** That left [members whose clock starts slow](slow-start-clock-admits-forged-blocks.md).

**Tests.** `TestClockStepsMakeNoStaleMemberCurrent` and `TestBlocksThatAreHeldBackAreNotRecent`.

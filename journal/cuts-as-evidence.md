# Two cuts convict a leader, and two view changes convict nobody

**Problem.** A leader that signed two cuts for one height was replaced, but left no proof. A member that signs two view changes for one view is logged, but not convicted.

## View changes

No fix exists while an honest member may restart from a restored disk. Take a member that signs a view change with a lock, which only a silent peer receives. Its disk is then restored to before that lock, and it starts.
It has exactly the inputs of a member that was merely restarted. If more than f members have restarted, it must sign a view change for that view, or the council halts, and it can report only the older lock.
A Byzantine member can produce the same two signatures, and any mark of a restart in them. So every rule that convicts the second member convicts the first. [The restart fence](restart-fence.md#view-changes-do-not-convict) has the rejected options.

## Cuts

A mistake here convicts an honest leader, which is worse than the bug. A cut also must not wait for an fsync, and released programs must read the evidence.

**The statement.** The leader signs a cut as a prepare vote of epoch 0, whose view holds the cut's epoch and view in 32 bits each. Two cuts for one height are then ordinary evidence, so no rules version is needed.
No council has epoch 0, so such a vote counts in no QC, conflicts with no real vote, and is in the past for every rule if a peer replays it.

**The rule.** A process cuts only in a view that the [fence](restart-fence.md) shows to be fresh, and the position in its own WAL at its start must agree:

| The view | An earlier process cut there only after | So the view is fresh if |
|---|---|---|
| Above 0 | A quorum's view changes for it | A quorum, with the leader, was in an earlier view. |
| In a later epoch | A quorum's commit votes for the seal | A quorum, with the member, had locks below that seal. |
| In epoch 1 | A quorum had recorded it as the first, and its own WAL had a record | A quorum calls this process the first, and its own WAL is unused. |

**Why no honest member signs two.** The quorum of the second column and that of the third share f + 1 members, so one of them is no fault. A member counts its own signature in a quorum only after the fsync, as any other.
If the shared member is a peer, it reports a position at or beyond the view. If it is the leader itself, its disk is intact, and its WAL shows that position. A leader that has lost part of its disk is one of the f faults.
One that has lost all of it rejoins, in an epoch that its own nonce has begun. A key rotation begins an epoch too. Within one process the signer refuses a cut whose rank does not exceed its last.
The assumption is that of the votes: with more than f faults, which include restored disks, an honest member can sign twice.

| Option | Verdict |
|---|---|
| The peers' positions alone, as in `experiments/cuts-as-evidence.patch` | It convicts an honest leader after one crash with an intact disk, beside f liars and f members that lag. The existing tests of restarts did not show that. |
| A view with its highest bit set, as in that patch | A replayed cut is then a valid vote of a distant view, which the rollback check had to ignore, and every other reader of votes would have had to. |
| A WAL record before the first cut of each view | Not built. It adds an fsync to each epoch and failover, and a restored disk still needs the fence. |
| The member's own view counts for followers too | It gave a fence to a follower that had only signed a view change, although its WAL has its votes. |

**Cost.** Nothing without a restart. A leader no longer resumes its view after its fence is committed, and one that restarts just after its own view change hands over.

**Tests.** The simulator fails every run in which an honest member signs two cuts for one height, whether or not any member gets both. Its seeds have restarts, lost and restored disks, rejoins and key rotations.
`TestRestartedLeadersCutNoHeightTwice` and `TestFirstLeaderWithAnIntactDiskCutsNoHeightTwice` restart each leader at its first cut, and let it hear only liars and members that lag.
`TestFenceCoversEveryEarlierCutOfAnIntactMember` runs the rule on every state of a small model. Without the member's own position, the first of these and the model fail.

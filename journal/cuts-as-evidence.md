# Two cuts or two view changes convict nobody

**Problem.** A leader that signs two cuts for one height is replaced, but leaves no proof. A member that signs two view changes for one view is logged, but not convicted.

## View changes

No fix exists while an honest member may restart from a restored disk. Take a member that signs a view change with a lock, which only a silent peer receives. Its disk is then restored to before that lock, and it starts.
It has exactly the inputs of a member that was merely restarted. If more than f members have restarted, it must sign a view change for that view, or the council halts, and it can report only the older lock.
A Byzantine member can produce the same two signatures, and any mark of a restart in them. So every rule that convicts the second member convicts the first. [The restart fence](restart-fence.md#view-changes-do-not-convict) has the rejected options.

## Cuts

`experiments/cuts-as-evidence.patch` convicts such a leader, but it can also convict an honest one, so it is not in the product:

- The leader signs a cut as a prepare vote for a view with its highest bit set. Two cuts are then ordinary evidence, which every released verifier reads, so no rules version is needed. A new kind of statement would break those readers.
- A cut needs no fsync, because a process leads only a view that no earlier process can have entered. The present rule lets it lead once its fence is committed, although the earlier process may have cut up to 8 heights more.
- The rollback check ignores such a statement. Otherwise any peer could make a former leader an observer by showing it one of its cuts.

On the code with the fixes of evidence under floods, `TestLeaderWithTwoCutsForOneHeightIsConvicted` finds the conviction, and the tests of `ordering` and `consensus`, and the simulator's tests of cuts, fences, restarts and rollbacks pass. The stored patch is for an earlier commit, where only the tests of `ordering` were run.

### The second point is false

It was held back because a mistake there convicts an honest leader, which is worse than the bug. A later reading found one, and the transcript `restarted_leader_beside_a_liar` gives the same result with the patch's rule.

The fence leaves the member's own position out, because a member that has lost a signature is one of the f faults. A member with an intact disk is not, and for its votes the WAL covers that case. No WAL has a cut. So:

1. The leader starts a view with the view changes of itself, f faulty members and f honest ones, and cuts a height.
2. It crashes, and restarts with its disk intact.
3. The faulty members report an earlier view, and the other f honest ones are still in it. The view counts as unused, and the leader cuts that height again.

One crash beside f liars thus gives two signatures that convict it. The existing tests of restarts and rollbacks did not show it.

A safe rule must also refuse every view up to the position in the member's own WAL at its start, and the first view after a seal that its lock had reached. That holds only if the leader's own view change and
commit vote count in a quorum no earlier than their fsync, and if the orderer never cuts a height twice within one process. Both would need a proof and a search of their own. It is not built, and
`TestLeaderWithTwoCutsForOneHeightIsConvicted` stays an expected failure.

# Two cuts or two view changes convict nobody

**Problem.** A leader that signs two cuts for one height is replaced, but leaves no proof. A member that signs two view changes for one view is logged, but not convicted.

## View changes

No fix exists while an honest member may restart from a restored disk. Take a member that signs a view change with a lock, which only a silent peer receives. Its disk is then restored to before that lock, and it starts.
It has exactly the inputs of a member that was merely restarted. If more than f members have restarted, it must sign a view change for that view, or the council halts, and it can report only the older lock.
A Byzantine member can produce the same two signatures, and any mark of a restart in them. So every rule that convicts the second member convicts the first. [The restart fence](restart-fence.md#view-changes-do-not-convict) has the rejected options.

## Cuts

A fix exists, and is not in the product. `experiments/cuts-as-evidence.patch` has it:

- The leader signs a cut as a prepare vote for a view with its highest bit set. Two cuts are then ordinary evidence, which every released verifier reads, so no rules version is needed. A new kind of statement would break those readers.
- A cut needs no fsync, because a process leads only a view that no earlier process can have entered. The present rule lets it lead once its fence is committed, although the earlier process may have cut up to 8 heights more.
- The rollback check ignores such a statement. Otherwise any peer could make a former leader an observer by showing it one of its cuts.

On the code with the fixes of evidence under floods, `TestLeaderWithTwoCutsForOneHeightIsConvicted` finds the conviction, and the tests of `ordering` and `consensus`, and the simulator's tests of cuts, fences, restarts and rollbacks pass. The stored patch is for an earlier commit, where only the tests of `ordering` were run.

It was held back because a mistake in the second point convicts an honest leader, which is worse than the bug, and no adversary search has run on it. The lab, the descriptions of evidence and the manual also need changes.
Without it, that test is an expected failure.

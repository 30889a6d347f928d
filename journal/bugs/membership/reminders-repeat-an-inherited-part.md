# A successor council did not finish loading if sending a part was slow

**Found** by a model that traced a failure of `TestSuccessorReplacesALeaderThatAltersOrWithholdsAPart` under the race detector, with eight members in one process on a busy host.

**How it showed.** For a minute, members answered `loading the state of its predecessor, with 3 blocks to go`, or 2 or 4. In the reproduction below, view after view ended with `new leader sent no valid cut`.

**Cause.** A follower reminds a late leader once in each d. A request for cuts that names no manifest and demands no height is also how a follower reports a lost cut, and the leader answers each of those.
So every reminder got another copy of a cut of 256 KiB, up to 4 MiB a second for each follower. The copies delayed the leader's votes and its next cut, which caused more reminders. Longer timeouts only allowed more copies.

**Fix.** While the state loads, a reminder demands the next height, which is always due. The leader then sends each follower a cut once, unless its heartbeat has shown that cut to be lost.

| Experiment with that test's two cases in parallel | Cases that failed |
|---|---|
| The race detector on 1 to 32 shared cores, also beside the other tests of a successor | 0 of 62 |
| Applying a part takes 0.2, 0.5, 1.2 or 2.5 s | 0 of 26 |
| No cut after the first passes for 2, 4 or 7 s, so that the client's call is a retry | 0 of 18 |
| Each copy of a part takes its sender 250 or 400 ms | 8 of 14, with the same messages |
| The same with the fix | 0 of 12 |

The first guesses were timeouts that never grow for a slow build, a shortage of CPU alone, and a client that stays at the Byzantine member. The first three rows speak against them.
The original failure left no logs of the members and did not recur, so it is not proven to have had this cause. The test now keeps those logs, and its cases still run one at a time.

**The same mistake elsewhere.** A plain reminder still repeats an ordinary cut, which is how a lost first cut returns soonest. Such a cut is large only if many inputs are inline; that was not measured on a slow link.

**Test.** `TestRemindersOfALoadingMemberRepeatNoCut`.

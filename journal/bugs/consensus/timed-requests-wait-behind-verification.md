# A leader verified its backlog before the timed requests

**Found by** a model that traced [the backlog of a split](backlog-times-leader-on-thousands.md) on 31 real members, with a log line for each proposal and commit. It breaks P8.

**Symptom.** Followers timed 180 to 770 requests while the leader knew of 2 to 150. It learned of them up to 700 ms later, and was replaced.

**Cause.** Timed inputs went first into each verification job, but six jobs were in flight, mostly with untimed forwards, and a leader that was short of CPU needed about 100 ms for each.
It also verified up to 3,000 forwards while its blocks took 200.

**Fix.** The number of jobs with forwards starts at one under a new leader. It falls with each job that takes longer than d, and rises with each other. Below its maximum, timed inputs get jobs of their own.
While blocks are full, the leader verifies forwards only as far ahead as it commits in T.

| Simulator: 13 members, ten times the CPU time | Seeds that replace a leader |
|---|---|
| Before | 13 of 16 |
| The limit on jobs | 4 of 14 |
| And the limit on verified forwards | 1 of 28 |
| Not kept: also counting the jobs in flight towards it | 1 of 28 |
| Not kept: a new leader gets each window in messages of 32 | 6 of 56 |
| Not kept: copies of timed requests wait on slow machines, as on busy ones | 2 of 28 |

With 31 members at 5.5 times the CPU time, the last left 3 of 7 seeds failing instead of 5. But the extension that would pay for that wait can end while the timer runs.

**Cost.** A new leader needs five fast jobs to reach its full rate of verification. Capacity was not measured again.

**Tests.** `TestBacklogOfASplitReplacesNoLeaderOnSlowHosts`. The leader no longer verifies forwards, and the tests of that [went with it](../../changed-tests.md#every-test-of-the-fourth-release-that-is-gone).

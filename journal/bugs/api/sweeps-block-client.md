# A client's scans of its calls block it beyond their timeouts

A model that checked a record of clients' requests found it: `test/cases/record/sweeps_block_client`. A gateway with thousands
of calls at several members returned nothing beside an idle council, and its calls outlasted their contexts by up to 30 s.

**Cause.** Every event of a call runs `sweepSilentMembers` under the client's mutex. It counted its interval of 20 ms from the start of a scan,
so once a scan took longer, each waiter for the mutex scanned again. The streams' receivers queued behind those, so the backlog could not shrink.
A scan also examined a call once for each of its members, and each examination visits all of them.

**Fix.** After a sweep, none starts for four times its duration, or at most 1 s, since a suspended process measures any duration.
A sweep examines each call once. The table is for 2,048 calls at 31 silent members, and 2,048 goroutines that each run `updatePreferred` once after a sweep.

| Version | One sweep | The 2,048 goroutines |
|---|---|---|
| Before | 1.26 s | 4 had run after 5 s |
| With the pause | 1.21 s | 31 ms |
| With both changes | 34 ms | 37 ms |

In the case, whose gateway has a fifth of a core, calls with a timeout of 20 s took 33.1 s before, and 22.2 s and 21.9 s after.

**Not built.** An interval in proportion to the number of attempts. Their cost depends on how far `leaveSilentMembers` gets, and on the process's share of a core.
`sendHedges` also records the start of its scan, but that does constant work for each principal.

**Cost.** Two clock reads for each event of a call. After a long sweep, a call's free copy can come up to 1 s later, unless its own round sends it.

**Unexplained.** In the case, 32 of the 45 repetitions of a decided request still ended only with the backlog, while the gateway had CPU time to spare.

**Test.** The client has no sweeps any more, and their test [went with them](../../changed-tests.md#every-test-of-the-fourth-release-that-is-gone). `TestShedBacklogCostsFewTicksAndRetries` bounds the work of a backlog.

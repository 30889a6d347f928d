# Floods kept a leader from verifying honest requests

**Found by** a model that tested the core, with the case `test/cases/failover/floods_delay_honest_requests`. It came with [another fix](timed-requests-wait-behind-verification.md), `b16d73e`, and was never released.

**Symptom.** Beside ten floods, on seven members that shared two cores, honest and urgent requests waited about 60% longer at the p99. None failed.

**Cause.** While blocks were full, the leader stopped verifying all forwards once it had queued what it commits in T. A few floods could queue that much, although any other principal would have been served next.

**Fix.** That limit now stops only the principals with queued requests. The others stop once as many principals are queued, so a broad backlog stays bounded.

| Build | Runs | Honest p99, ms |
|---|---|---|
| `d65d89b`, before the regression | 8 | 452 to 749 |
| With the regression | 8 | 782 to 998, and once 2,444 |
| Without its limit on jobs | 2 | 848 and 1,040 |
| Without its deferral of floods | 2 | 841 and 873 |
| Without its limit on queued requests | 2 | 504 and 609 |
| Not kept: a block that has no room for a flood does not count as full | 2 | 529 and 868 |
| The fix | 9 | 490 to 684 |

The machine was busy, so the case's limit of 650 ms is marginal: one run of the fix and one of `d65d89b` exceeded it. The certified requests of the floods varied too much to compare:
12,300 to 23,700 on `d65d89b`, and 5,800 to 20,500 with the fix.

In the simulator, the [three attacks](floods-fill-pipeline-before-timed-requests.md) still pass 14 of 14 seeds each, and `busy-leader-hands-over` 12. The backlog of 13 members still first fails at seed 24.

**Remaining cost.** In a broad overload, urgent forwards still wait for their verification among the others. At 9,000 requests a second on the same members, the urgent p99 was
1.4 and 1.6 s on `d65d89b`, 2.6 and 3.2 s with the regression, and 2.0 to 2.6 s in three runs of the fix. Of 90,000 requests, 1,400 to 5,200, 5,600 to 33,600 and 5,200 to 13,700 failed.
Verifying urgent forwards first is untried.

**Test.** `TestFloodsNeitherDelayOtherPrincipalsNorFillABlock`. The leader no longer verifies forwards, and the test of that [went with it](../../changed-tests.md#every-test-of-the-fourth-release-that-is-gone).

# Load replaces a correct leader that is short of CPU

**Open.** The simulator's [search](../../stability.md#the-search-of-the-final-code) found it 36 times, nearly always on hosts that need 1.6 to 2.5 times the CPU time. It breaks P8. All 150 findings of that search still failed at `01e5377`.
[One cause](forwards-delay-votes-at-leader.md) is fixed. `overload-of-slow-hosts` still fails in 2 of 16 seeds: the leader commits up to ten blocks after the others, and each member holds thousands of requests.
`busy-leader-hands-over` passes with its own seed, but fails in 9 of 16: on hosts of 2.5 times the CPU time, its leader takes one turn of 60 to 100 ms after another.
Since the fixes of [verification](timed-requests-wait-behind-verification.md) and [the pipeline](floods-fill-pipeline-before-timed-requests.md), the two fail in 1 and 2 of 14.

**Attempts.** A leader, or every member, shed a flood as soon as it held back one quota. That left 8 to 10 of those 16 seeds failing, and was not kept.

**Why it stays.** A leader whose own machine stalls sends the same messages as a Byzantine one that delays them, and P7 requires that one's replacement. So no rule keeps both promises for a stall beyond P7's bound.
An overload of all hosts is different: f + 1 members could report it in their heartbeats. That changes the protocol, and has not been tried.

**On separate machines.** `985428ab` replaced four correct leaders in six runs of [the main job](../../speed-at-full-size.md), and `e4294013` none in eight, nor in ten minutes. Ten members once complained there, so the margin is thin.

**Tests.** `TestFindingsOfTheSearchMeetTheirBounds/large-requests-on-slow-hosts` is an expected failure.
`TestShortStallOfTheLeadersMachineReplacesNoLeader` is an expected failure too: in the simulator a stall of 200 ms replaced the leader at 4 seeds of 4, and one of 150 ms at none.

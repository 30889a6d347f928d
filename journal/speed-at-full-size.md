# The main job at full size

## Questions

These were written before the runs. One machine of 32 cores cannot hold 31 members, a thousand requesters and their devices without becoming the limit itself, so each needs a machine for each member.

1. Where does the slowest 1% of `steady-light --redeem 0.9` lose its time, with and without three members on one core each?
2. Which stage ends the capacity, at two and three times that rate?
3. Which stage of a failover makes the longest wait, when the leader's site freezes?
4. Does each change keep its gain on separate machines, in turn with `985428ab`?
5. On 1,000 machines: do separate clients turn the loss of the leader's site, or its return, into a storm?

## Method

[The manual](../docs/performance-machines.md#the-main-job) has the machines, the commands and the final table against `985428ab`. This page describes the sitting of [the first table](#the-first-table). Three shorter ones came before it, each on new machines. Their single runs ranked no change, because one slow machine can triple a p99.
So a change's own gain comes from a build that alternated between modes every 2 s within one run, from the simulator, or from CPU time. Each entry below says which.

The machines lose only about 1% to other tenants while they spin, but 5 to 60% under this load. So most *stolen* time is probably the host's delay in waking an idle core, and every wake-up on the critical path is expensive there.

One run of the release in the last sitting is missing, because the members were still checking the logs of the ten-minute run. That pair was repeated at the end, and the table has all four runs of the new code.

## The first table

These runs are of `e4294013`, on hosts that withheld 0.2 to 0.9 cores from the median member. In those of the manual that was at most 0.1, which probably explains most of the difference.

| Load | Measure | Target | Result | Fifth release |
|---|---|---|---|---|
| The main job | p50 | | 77, 75, 75 | 175, 95, 173 |
| | p99 of all sites | | 120, 166, 148 | 676, 187, 474 |
| | p99 of the worst site | Half of the release's | 129, **188, 1,117†** | 721, 230, 557 |
| | Failed calls; leaders replaced | 0; 0 | 0, 0, **2†**; none | None; 3, 0, 0 |
| | The median member's CPU time for an entry, µs | 115 | **212, 200, 196** | 240, 245, 245 |
| Three members have one core each | p99 of all sites | | 117, 224, 145 | 401, 411, 423 |
| | p99 of the worst site | 1.25 times that without the cap | 133, 251, 163 | 667, 495, 445 |
| The leader's site is frozen for 10 s | Longest wait of a request or redemption | 600 | **1,636†, 1,107**, 560 | 2,144, 1,653, 957 |
| 4,800 requests a second for 18 s | Failed calls, % | | | 0.27, 0.07, 0.11 |
| 7,200 a second | Failed calls, % | 0.1 | 0, 0, 0 | 16, 17, 18 |
| | p50; p99 of the worst site | | 271, 240, 233; 910, 544, 546 | |
| 9,600 a second | Failed calls, % | | 0.18, 0.01, 1.2 | |

† A load machine was short of CPU time, and the lab itself sent its requests up to 0.8 s late. In the third run of the main job, the other four sites had a p99 of 108 to 120.
A fourth run had no partner of the release. Its p99 was 191, and 568† at the worst site.

## The changes

The first sitting had `d580c500` at a p50 of 78 ms, a worst-site p99 of 164 and 212 µs an entry, against 136, 966 and 251 for `985428ab`. **So most of the gain without a fault was already there,** and the last sitting's 75 ms and 200 µs add little to it.
What these changes add is tolerance of slow machines, capacity and shorter faults.

| Change | Its own gain | Entry |
|---|---|---|
| A slow member reports its lag to its clients | Three capped members answered none of 39,600 requests, against 1,530 of 51,700. Simulated p99 beside them: 96 against 116. | [slow-origins](slow-origins.md) |
| A member that its peers outrun starts a catch-up | At most 199 blocks behind, against 633 | [The bug](bugs/consensus/slow-member-never-catches-up.md) |
| A client on a slow machine sends all its calls | The cause of "the client has a backlog" is gone. | [The bug](bugs/api/client-withholds-its-own-calls.md) |
| A confirmation query is one frame | A quarter of the load machines' CPU time, which had ended the capacity | [query-frames](query-frames.md) |
| Responsive relays, no bundles, and five cuts in flight | 7 to 14 ms, 0 to 6 ms in the simulator, and about 5 ms | [responsive-relays](responsive-relays.md) |
| The inline path holds twice the rate | A p50 of 162 against 213 and 240 at 4,000 a second, in different runs | [inline-limits](inline-limits.md) |
| A large cut is verified on several cores | 33 of 282 ms at 6,000 a second | [consensus-goroutine](consensus-goroutine.md) |
| Fewer allocations for each entry | A tenth of an entry's work in a benchmark | [cpu-per-entry](cpu-per-entry.md) |
| Standby streams, and the oldest requests in a new leader's first cuts | 450 ms of a confirmation at a frozen site, and 60 ms of the longest wait, in simulated time | [failover-of-light-clients](failover-of-light-clients.md) |
| Snapshots in small parts | No view change in 8 periods with a state of 248 MiB, against 3 | [The bug](bugs/storage/large-snapshot-freezes-members.md) |

These failed: profile-guided optimization, huge pages, a larger heap, prefetching, building blocks in a job, earlier copies, and a handover from an unresponsive leader, which a flood could trigger. The entries above have their figures.
**The wrong guess was that a serial stage of the member ended the capacity.** At 6,000 a second the consensus goroutine was busy for 0.5 to 0.6 of the time, and nearly every failed call was on one or two saturated load machines.

## Where the time goes

This is one run of `e4294013` with `--profile`, from 6 to 30 s. Its p50 was 66 ms, and its worst site's p99 was 144, which is 2.4 times the limit of 60.

| Phase of a request, ms | Limit | Typical | Slowest 1% |
|---|---|---|---|
| The lab dispatches and signs | 0 | 0.6 | **28.5** |
| To the origin, and admission | 0.5 | 2.5 | 12.5 |
| To the leader, until the cut | 6.4 | 13.2 | 17.3 |
| The cut's way | 10.2 | 12.8 | 13.4 |
| Building the block | 0 | 4.1 | 4.7 |
| Two WAL writes | 0.4 | 3.1 | 3.0 |
| The prepare votes' way | 10.2 | 14.6 | 16.6 |
| The commit votes' way | 6.9 | 11.9 | 19.8 |
| The answer and its check | 0.5 | 3.2 | **39.3** |
| **Total** | **35.1** | **66.0, or 1.9 times the limit** | **155.1** |

| The median block: half of the members, 90% and the last | Limit | Result |
|---|---|---|
| Has the cut | 6, 15, 16 | 9, 18, 23 |
| Prepare vote | 6, 16, 16 | 14, 25, 40 |
| Commit vote | 19, 21, 21 | 32, 39, 48 |
| Commit | 27, 36, 36 | 49, 69, 86 |

The first 90% of members spent 9% of a block's time on building it and 6% on disk. They waited 19% for the cut, 33% for prepare votes and 34% for commit votes.
Of the median machine's 4 cores, the member computed on 0.59 and made system calls on 0.21, the kernel and the tunnel used 0.57, 0.45 were stolen, and 2.06 were idle. The leader used no more than a follower.
The last to commit were two members at `west`, in 32% of the blocks. They are farthest away, had 0.6 and 1.6 cores stolen, and lost the time in building and in waiting for commit votes.

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| A p99 of 120 ms at the worst site | A client's own machine. Fifty requesters and fifty devices share one, and QC checks are 40% of its CPU time. | The slowest 1% above lose 74 of their extra 89 ms before the origin has the request or after its commit. In the runs with 568 and 1,117 ms, the other sites had 108 to 168. With three requesters on each machine, the [large run](large-run.md#after-the-work-on-light-clients) had 101, under a leader at `north`. |
| The same | The leader's machine is on every request's path, and its stall closes the inline path for up to 2 s. | In a run whose leader had lost 0.6 cores, the slowest 1% waited 135 ms for their cut. The runs with 188 and 251 ms were slow at all sites, and were not traced. |
| 115 µs an entry | The cost of blocks and connections, whatever they hold | A member uses 0.80 cores for 3,900 entries a second and 1.41 for 14,000, which is 0.56 cores plus 60 µs an entry. The target allows 0.44 in all. Fewer blocks would cost latency. |
| 600 ms after a frozen site | Slow machines | The median load machine's longest wait was 576, 769 and 429 ms. One run had two load machines at 1.5 s, and the second run was not traced. |
| More than 7,200 a second | Not traced | At 9,600 the median member uses 1.7 cores, its machine 2.4, and the lab sends requests 0.2 to 1.3 s late. The release fails 0.1% at about 4,800 on the same machines, so the gain is between 1.5 and 2 times. |

# What ends the capacity with redemptions

Status: three changes are kept. 7,600 redeemed actions a second passed in one run of an instrumented build, with 3 failed calls of 443,000. The consensus goroutine was not the limit that had been measured.

## The problem

With 1,000 requesters and 1,000 devices, calls began to fail near 4,000 redeemed actions a second, while members used 1.7 of their 4 cores. The guess was a serial stage in the member.

All figures are from 31 members and 20 load machines of 4 cores, with `steady-light --redeem 0.9` and a `--rate-factor`. The hosts varied more than the builds.
So an instrumented build changed its mode every 2 s by the wall clock, and each comparison is three periods of each mode within one run. There was one such run for each table.

## The guess was wrong

At 6,000 a second the consensus goroutine of a follower used 0.30 cores. It was occupied for 0.47 of the time, since it also waits for a core, and at the leader and the relays for 0.6.

The calls failed on load machines. In two runs at that rate, 1 and 2 of the 20 had nearly every failure, with a delay of 0.8 and 1.7 s in the lab's own dispatcher. No busy principal waited longer than the others.
Once a device's confirmations [cost its client less](device-confirmations.md), the same rate had no failure.

| Share of the time at 6,000 a second | Follower | Relay | Leader |
|---|---|---|---|
| The consensus goroutine is occupied | 0.47 | 0.61 | 0.61 |
| Selecting and building blocks, 10 ms each | 0.25 | 0.26 | 0.24 |
| Members' signatures, at the leader mostly 250 manifest QCs a second | 0.05 | 0.08 | 0.19 |
| Acknowledging batches | 0.02 | 0.02 | 0.03 |
| Mean wait of an event, ms | 2.2 | 2.4 | 2.6 |

A request waited 300 ms there, against 80 at 2,000 a second. About 150 ms of that were the way through a batch, which an origin makes every 124 ms, and 45 were the verification and building of a block of 550 entries.

## What was kept

| Change | Own gain |
|---|---|
| A cut's job parses and verifies on all cores but one, from 128 inputs. | At 6,000 a second, a follower's build starts 16 ms after the cut's arrival instead of 28. The commit takes 95 ms instead of 111, and the median call 249 instead of 282. CPU time rose by 1.5%. |
| The leader verifies a manifest's QC on the goroutine that reads its origin's connection. | At 7,600 a second, signatures occupy the leader's consensus goroutine for 0.06 of the time instead of 0.18. The waits did not change measurably. |
| One other goroutine writes heartbeats, manifests and batches. | Each of those 1,000 frames a second costs the consensus goroutine 1 µs, where a write costs 40 to 60. A manifest and its batch can share a write. The effect on the waits was not measured. |

The parts of a parallel job share the limit on cost estimates, so a flood gains nothing from them. The simulator runs a job on one core and verifies every QC in the turn, which is pessimistic.
One batch for all the QCs of a cut would have been cheaper than the cache. But one forged QC would then have cost up to 650 single verifications just before a cut.

## What was not

Each of these also has the parallel jobs, except the first.

| At 6,000 a second | Leader's occupancy | Cut to commit, ms | Median call, ms |
|---|---|---|---|
| Before | 0.59 | 111 | 282 |
| Parallel jobs | 0.61 | 95 | 249 |
| A cut after a quarter of the commit latency, whatever its excess | 0.65 | 96 | 252 |
| Also a batch every 62 ms | 0.89 | 140 | 302 |
| Instead of that, every request inline in cuts of 512 units | 0.98 | 167 | 337 |

I expected the last three to gain up to 100 ms. Each moved work to the leader's consensus goroutine, which then cut less often. In the last, nine of ten inline requests expired and went through a batch too.

### Building a block in a job

The state is persistent, so `BuildSelection` can run beside commits if it locks the deduplication window for each lookup. [The patch](../experiments/README.md) does that from 128 inputs. Each row includes the one above it.

| At 7,600 a second | Occupancy: follower; leader | Wait of an event at a follower, ms | Cut to commit, ms | Call: median; 90%, ms | Full blocks a second |
|---|---|---|---|---|---|
| Built in the turn | 0.54; 0.60 | 2.4 | 89 | 262; 371 | 2.7 |
| Built in a job | 0.39; 0.47 | 0.8 | 89 | 258; 427 | 2.6 |
| QCs on the leader's readers | 0.37; 0.36 | 1.1 | 95 | 244; 360 | 3.2 |
| A cut after a quarter of the commit latency | 0.38; 0.37 | 0.7 | 84 | 243; 340 | 0.6 |

The job frees the goroutine, but no block commits sooner. I did not trace why; it adds two handovers to each block, which are slow on these hosts.

It also costs stability. A follower's round trips include its long turns, and so extend the leader's deadline in an overload. Without those turns, `TestForwardsAtTheStartOfAnOverloadReplaceNoLeader`
lost its leader at 7 of 8 seeds, against none. Adding the job's time to the reported delay left 1 of 8, and so did also building in the turn while T is raised. None remained once a member that is d behind builds in the turn too.
The patch has all three rules, which the run above lacked. They turn the job off just where its headroom would count, so it was not taken.

## What stands in the way

- **The load machines.** At 7,600 a second the dispatcher of the worst one was 420 ms late at p99. No higher rate was run.
- **The leader's consensus goroutine,** at about 0.47 of the time at that rate: the 0.60 above, less its QCs. By extrapolation it is full at about 15,000 redeemed actions a second, and on a host that withholds half of its cores at the present rate.
- **Full blocks.** From 6,000 a second, two or three blocks a second leave a backlog, and each makes the members report an overload for 500 ms. Clients then copy a late call later. The shorter interval leaves a fifth as many, but was measured only together with the job.
- **The batch interval** is half of a call's wait at those rates. Halving it needs the leader's QCs off its consensus goroutine, and was not measured again with them there.

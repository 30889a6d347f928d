# Block interval and pipeline depth

**Problem.** A request waits up to one interval, and each block costs the council 0.13 to 0.15 core-seconds whatever it holds.

31 members at 2,000/s on an otherwise idle 32-vCPU machine; three rounds, 5 s a run (10 s for the default):

| Pacing | WAN p99, ms | Cores | No WAN p99, ms | Cores |
|---|---|---|---|---|
| Adaptive (default): 10 ms with a WAN, 20 ms without, stretched by the commit latency | 84, 77, 77 | 18.4 | 36, 37, 36 | 9.9 |
| Fixed 10 ms | the same as the default | | 28, 27, 27 | 14.1 |
| Fixed 25 ms | 90, 90, 91 | 11.2 | | |
| One block in flight | 101, 104, 104 | 10.5 | 27, 28, 28 | 14.7 |

With a WAN, only 25 ms lie between the floor and the target, so the interval is short. Without one, the members usually share a machine, and 9 ms of latency buys 4 cores.

**Shorter is not faster.** I expected 4 to 6 ms blocks to bring 300/s near the floor. In single runs, 6 ms gave a p99 of 107 ms against 86 ms at 2,000/s,
and 4 ms raised the median at 300/s from 52 to 55 ms. The extra blocks saturate the shared cores and disk. Members with a machine each did not gain either:
6 ms gave p99 100 ms against 84 and 92 at 2,000/s, and took 1.4 ms off the worst site's median at 300/s (single runs, on tunnels that cost CPU for each packet).

**Without a WAN the interval is now 23 ms.** In five alternating pairs on a busy host it took 14.1 to 14.7 cores against 13.9 to 15.5, less in four of them.
I expected it to meet both 40 ms and 10 cores. On a slower day it gave 38 to 39 ms at 11.0 to 11.6 cores, so there is no latency left to trade.

## After bundles

With cheaper blocks I expected a shorter interval to pay. It still does not. Single runs of 6 s on the emulated WAN, beside those in
[vote-routing.md](vote-routing.md#bundles-after-all); latencies are of the worst site:

| Load | Interval | Blocks/s | p50, ms | p99, ms | Cores |
|---|---|---|---|---|---|
| 2,000/s | 8 ms, 5 in flight | 122 | 71.0 | 83.5 | 17.8 |
| | 10 ms (kept; three runs) | 98 | 71.1 to 71.6 | 80.4 to 82.1 | 15.5 to 16.3 |
| | 14 ms | 71 | 74.6 | 84.3 | 13.5 |
| 300/s | 10 ms (kept) | 98 | 68.8 | 75.1 | 11.4 |
| | 15 ms | 67 | 70.5 | 79.4 | 8.8 |

A further block costs 0.085 core-seconds at either load. About 17 ms would bring 300/s to its target of 8 cores, for 6 ms more of every request's p99. A member on its own machine
would save a tenth of a core by that, so I kept the shorter wait.

## Two failures at capacity

1. **Stretching capped throughput.** The interval was half the commit latency and a block holds 1,024 requests, so a latency of 126 ms allowed 16,000/s, and the
   backlog fed the latency. A full block is now followed after 10 ms.
2. **A leader at capacity was replaced,** one to three times in 6 s at 20,000/s. My first guess was that timed requests waited behind the pipeline, so I made the reported
   processing delay grow with utilization. The view changes stayed. Logging the cause showed timed requests 650 ms early; the complaints came from the rule against omitted requests.
   Clients' retries of requests that were already in flight used up the leader's limits and were then skipped, so full blocks looked like blocks with spare room. And one such block
   counted against the leader until the whole backlog had drained. The queue now keeps proposed requests out, and only the latest block counts. Offering 20,000 and 45,000/s then gave no complaint.

Together these moved the p99 at 16,000/s from 2.9, 4.4 and 4.9 s to 342, 222 and 217 ms. The admission changes in [admission.md](admission.md) are part of that comparison; I did not separate them.

## Cuts that overflow

**Problem.** On [separate machines](where-the-time-goes.md), redemptions raised the time until the cut from 23 to 87 ms. The council made 23 blocks a second there, because the interval follows the commit latency.
A cut holds 192 inline units, so that pace carries 4,400 units a second, while origins send up to 9,000 inline. The leader dropped the rest, which waited 80 ms and then went through batches. Those cost more CPU time, which slowed the blocks further.

These are alternating runs of 5 s with 31 members on 18 cores, at 2,000 actions a second with `--redeem 0.9` on the national WAN. Each row includes the one above it.

| Change | p50 of requests | p99 of requests | p99 of redemptions | MB between sites |
|---|---|---|---|---|
| None | 148, 176, 140 | 397, 463, 354 | 436, 454, 375 | 194, 263, 220 |
| Once 144 units wait, the next cut follows within 16 ms | 146, 184, 117 | 313, 404, 261 | 320, 419, 274 | 216, 277, 184 |
| The leader's site gets large cuts through its relay too, so the leader sends 5 copies instead of 10 | 135, 117, 117 | 336, 203, 250 | 407, 252, 259 | 189, 147, 144 |

The host withheld up to 24 CPU seconds from a pair of runs. At 8,000 requests a second on all 32 cores, neither change showed: the p99 was 97 to 98 ms in the one quiet round, and 118 to 350 in the others.

Two variants failed in the simulator:

- **Keeping the overflow for the next cut** also keeps a flood's. With requests of 28 KB on slow links, it raised the honest p99 from about 300 to 564 ms.
- **Cutting early whatever the cause** let a flooding principal have 5,400 entries a second instead of 4,000, and lowered the rate of an overload below half of the capacity. So there is no early cut with a backlog, or without a WAN.

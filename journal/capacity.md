# Capacity on one machine

**Problem.** The target is 20,000 requests/s with a p99 of 250 ms, for 31 members on 32 vCPUs. At 16,000/s p99 was already up to 340 ms, with a fifth of the cores idle.

Each change in turn, at 16,000/s for 6 s on an otherwise idle machine, three alternating rounds:

| Change, cumulative | p50, ms | p99, ms | Member cores |
|---|---|---|---|
| [Baseline](baseline.md), `625bcec` | 86, 97, 97 | 171, 214, 191 | 24.9, 24.8, 24.6 |
| Admission that does not depend on the interval, and earlier work | 91, 88, 91 | 173, 171, 186 | 24.8, 24.5, 24.5 |
| Requests verified off the connection's goroutine; block limits doubled | 67, 65, 67 | 156, 145, 135 | 24.7, 24.3, 24.5 |
| A key cache without an LRU list | 67, 63, 65 | 153, 132, 127 | 24.6, 24.1, 24.4 |
| Shared attribute records | 63, 62, 52 | 142, 137, 106 | 23.9, 23.8, 23.2 |
| An interval of 2/3 of the commit latency, not 1/2, and the later fixes | 53, 60, 57 | 114, 122, 124 | 23.4, 23.3, 23.4 |

Cores barely move, because the pacing spends what is saved on more and smaller blocks. Latency is the measure.

**QCs waited behind blocks.** Without a WAN the leader is also the relay, and its connection's goroutine spent 20 ms on each block's signatures before it read the QC
behind it. My first fix would have queued blocks before consensus saw them, but then a QC overtakes its block and the member fetches a copy. So consensus takes the
block at once and asks the host to verify it. That also checks the leader's signature before any other work.

**Entries in flight capped throughput.** 2,560 entries over a commit latency of 150 ms are 17,000/s. Doubling the limit for good failed the simulator's overload scenario:
a council of 4,000/s then holds 1.3 s of work ahead of an urgent request. It doubles only while blocks commit within 300 ms.

**Policy time was cache misses.** It cost 7.2 µs a request in a member against 2 to 3 in its benchmark, for one map per principal and resource. Most have the same attributes as
others, and a principal's name is now added only if a condition reads it. That left 5.5 µs.

## What did not work

| Attempt | Result, single runs |
|---|---|
| More blocks in flight, to fill the idle cores | At 20,000/s, p99 was 478 ms with 2, 3.6 s with 3 and 6.2 s with 5. Each block costs 0.15 core-seconds. |
| Hedging after up to 600 ms instead of 180 | 180 and 222 ms against 208. No gain. |
| Waiting for room for a large block, instead of blocks of 511 and 1 entries | The simulator's slow council drained in 1.7 to 2.8 s instead of 0.2 to 2.3. Reverted. |
| One term per key in a batch ([signatures.md](signatures.md)) | p99 396 against 1,194 ms beside other jobs, and 339 against 544 without. It would probably make 20,000/s dependable. It stays an experiment, as our own copy of the verification equation. |

## Why 20,000/s is missed

Members and load need 27 vCPUs, 12 of them inside the signature library, and the pacing's queue is steep there. The host's speed varies by more than the
margin. Within 45 minutes, with nothing else on the machine, builds that differed by a few constants gave p99 from 180 ms to 20 s. Once over capacity, hedges, refusals and
retries take a further 2 to 3 cores and the backlog does not clear: a slower machine delivered 9,800/s of the 20,000 offered. The next section has the cause.

The square root that decompresses each signature's R is 15% of a member's time. The leader could send the coordinate as a hint, which takes four multiplications to check,
but the library cannot build a point from one.

## Throughput in overload

I had suspected small blocks and dropped relays. But blocks held 650 to 1,100 entries, and refusals cost the members 3% of their time. The waste was in the clients, which share the machine:

- Every shed call polled the retry budget about once a second, under the client's mutex. That work grows with the backlog, so throughput fell the longer the overload lasted.
  Now 2,048 of them poll, and the rest wait without a timer.
- A shed call that succeeds elsewhere looks like a preferred member that claims overload falsely. The five clients evicted preferred members over 50 times in a run, each time submitting up to 2,500 calls again.
  The interval between evictions now doubles while members shed.

20,000/s for 24 s on 26 vCPUs, which carry 12,000/s with p99 0.5 s. Clients wait 15 s.

| Change, cumulative | Certified/s in the last 12 s | Slowest second | Submissions for 480,810 requests | Client cores |
|---|---|---|---|---|
| None | 6,545 | 1,000 | 829,000 | 6.4 |
| A window for retries | 15,097; 10,278 | 10,000; 5,000 | 852,000; 878,000 | 4.3; 5.3 |
| Fewer evictions | 12,928; 12,427 | 8,000; 2,000 | 737,000; 749,000 | 4.9; 5.3 |

Three pauses of 11 members for 10 s, 2 s apart, gave a longest wait of 32 s. That is no defect: each gap drained 20,000 of the 24,000 requests that had arrived, and a client sends its newest first.

## The host sets the figure

| Day | Commit | p99 at 16,000/s, ms | `625bcec` in turn with it | Higher rates |
|---|---|---|---|---|
| Fast host | `1db08f7` | 114, 122, 124 | 171, 214, 191 | 18,000/s: 144, 217, 165. 20,000/s: 19,677, 6,648, 223 |
| Slow host | `7d566f6` | 432, 4,535, 247 | 6,026, 8,186, 5,466 | 20,000/s: 8 s or more |

The slow host reported almost no steal time in two of those runs, so its other tenants probably shared cores and caches. To rule out a regression I alternated the two commits, just above
that hour's capacity. At 14,000/s the later had p50 311, 351 and 266 ms against 321, 334 and 408; at 16,000/s, 477, 380 and 314 against 489, 407 and 297.
In the 350 s overload above, the largest member peaked at 399 MiB.

## After the cost limits

Capacity fell. On a slow host, 16,000/s for 4 s without a WAN took the first release 98 CPU seconds, with a worst p99 of 1.7 s. The code with bundles, which do not apply there,
took 125 and 120, and 4% and 2% of its requests outlasted a timeout of 4 s (single runs; the second had an interval of the whole commit latency, which did not help).

Its profile has client signatures at 45%, execution at 13% and the cost estimate at 8%. Three things are new and would explain the difference, but I did not separate them: the estimate;
batches of 128 signatures instead of whole blocks, at 14.2 µs against 12 to 13; and the forwarding and verification of requests that are passed on, once the backlog makes them slow.

I then separated them, at 14,000/s for 3 s. Each figure is one run, and the two series ran on different hosts. The first turned off one suspect at a time:

| Variant | p50, ms | Member CPU seconds |
|---|---|---|
| Unchanged | 277, 1,523 | 76, 106 |
| No estimate | 217 | 71 |
| One batch of signatures for a block | 140 | 67 |
| Neither estimate nor small batches | 169, 148 | 68, 66 |
| Nothing passed on | 276 | 75 |
| No limit on spare cost or on the pace of votes | 302 | 78 |

Passing on was a wrong guess: members sent each other 14.2 MB each, against 13.9 in the first release. The extra traffic was the clients', which sent 110,000 submissions
for 41,713 requests. A call that committed just after its hedge counted as timely and earned two tokens, so hedges paid for themselves. Now only 100 such calls a second count.

A block's signatures are now one batch. Its failure is not searched signature by signature but in batches of 128, so a forged block costs one more pass than before.
The second series removed each fix in turn. Its host was noisy: the first release had a p50 of 67, 445 and 589 ms there.

| Variant | p50, ms | Member CPU seconds | Submissions, thousands |
|---|---|---|---|
| Both fixes | 141, 246, 527 | 68, 69, 90 | 65, 68, 63 |
| Batches of 128 | 169, 226, 345 | 72, 74, 82 | 70, 73, 68 |
| Hedges that pay for themselves | 195, 235, 431 | 70, 71, 79 | 122, 87, 78 |

So the batch saves about 6% of the CPU, and the hedge limit a quarter or more of the submissions. The latencies overlap. The estimate also skips the lookup of small attributes, which I did not measure alone.

Capacity is still below the first release's. Three alternating runs of 3 s, with a timeout of 2 s:

| Rate | First release: p99, ms | CPU seconds | Now: p99, ms | CPU seconds |
|---|---|---|---|---|
| 12,000/s | 556, 83, 76 | 66, 61, 61 | 154, 145, 87 | 63, 63, 63 |
| 16,000/s | 216, 187, 139 | 69, 68, 69 | 365, 467, 327 | 71, 73, 72 |
| 20,000/s | 1,325, 563, 620 | 85, 75, 80 | 9% to 11% timed out | 86, 91, 88 |

Up to 16,000/s the difference in CPU is about 5%, which is what the estimate costs. It runs before verification, on the path of every block, and an interval that follows the commit latency probably amplifies it.
The cause of the timeouts at 20,000/s is unknown. The limit on spare cost may starve the busiest principals: without it, two of three runs at 14,000/s had the lowest p99 of their series, 220 and 281 ms, and the third collapsed.
A test of that at 20,000/s was void, because the host withheld a third or more of the CPU.

## The figures of the first two releases

Latency runs from the scheduled send to the verified certificate, in milliseconds, under the [default load](../docs/lab.md#the-default-load).
Hardware: an otherwise idle virtual machine with 32 AMD EPYC (Zen 5) vCPUs and one shared disk, on a shared host; Go 1.26. A cell lists three runs, which
alternated between commit `7d566f6` and commit `625bcec`. Other tenants took 1 to 5 cores during the second runs, and under one during the others.
Only the failover had a view change, and requests failed only at 20,000/s.

### `27bbcc9` against the first

| Setting | Measure | Target | `27bbcc9` | `0ca65fc` |
|---|---|---|---|---|
| 2,000/s, emulated WAN | p99 | 66 | **82 to 99** | 84 to 110 |
| | cores, all members | 11 | **14 to 16** | 18 to 20 |
| 12,000/s, no WAN | p99 | | 154, 145, 87 | 556, 83, 76 |
| 16,000/s | p99 | | 365, 467, 327 | 216, 187, 139 |
| 20,000/s | p99 | 250 | **9 to 11% take over 2 s** | 1,325, 563, 620 |

The runs alternated between the two commits, on hosts with other tenants. The last three rows are runs of 3 s with `--timeout 2s`.
[journal/cpu-per-block.md](cpu-per-block.md) and [journal/capacity.md](capacity.md) have the causes.
The next section measures the first release.

### Against the targets

Each command starts with `bulwark-lab run`, and `WAN` stands for `--wan examples/national-wan.json`. Bold figures miss their target.

| Setting | Command | Measure | Target | Measured | `625bcec` |
|---|---|---|---|---|---|
| 2,000/s, emulated WAN | `WAN --duration 15s` | p50 | | 55, 60, 51 | 55, 67, 53 |
| | | p99 | 80 | 79, **85**, 73 | 78, 101, 76 |
| | | p99.9 | 100 | 85, 91, 75 | 83, 116, 80 |
| | | MB/s between sites | | 8.6, 8.6, 8.7 | 22, 22, 22 |
| After the loss of the leader's site | `WAN --duration 8s --faults F`¹ | p99 | 110 | 101, **112**, 101 | 103, 107, 103 |
| | | slowest request | | 251, 294, 260 | 303, 312, 293 |
| 100 Mbit/s between sites | `--wan P`² `--duration 8s` | p99 | 100 | 81, 89, 79 | 83, 105, 79 |
| 300/s | `WAN --rate 300 --duration 8s` | median above the floor, worst site | 10 | **16.5, 24.2, 15.7** | 15.9, 26.0, 15.9 |
| A lone request | `WAN --rate 5 --duration 10s` | the same | 10 | 10.0, **14.1**, 9.4 | 12.0, 14.4, 10.3 |
| 2,000/s, no WAN | `--duration 12s` | p99 | 40 | 39, **45**, 38 | 32, 48, 31 |
| | | cores, all members | 10 | **11.6, 12.7, 11.0** | 13.8, 14.6, 13.0 |
| | | peak MiB of a member | 256 | 132, 131, 128 | 122, 121, 121 |
| 16,000/s | `--rate 16000 --duration 6s` | p99 | | 432, 4,535, 247 | 6,026, 8,186, 5,466 |
| 20,000/s | `--rate 20000 --duration 10s --timeout 10s` | p99 | 250 | **9,598, over 10,000, 8,003** | all over 10,000 |
| | | p50 | | 495, 523, 324 | over 10,000, 4,488, 4,034 |
| | | % timed out | | 0.5, 1.8, 0 | 50, 21, 16 |
| | | peak MiB of a member | 1,024 | 170, 177, 173 | 169, 175, 193 |
| `bulwark request`, from start to exit | 40 calls on `bulwark dev` | median | 50 | 41, 38, 34 | 48, 43, 42 |

¹ `F` kills `leader_site` at 1 s; the p99 is for the time from 2 s later. ² `P` is the same profile with `"site_pair_mbit_s": 100`.

**Capacity is 12,000 to 18,000/s, by the speed that the host gives its vCPUs.** At p99 250 ms it was at most 16,000/s in these runs.
[journal/capacity.md](capacity.md) has the runs at both ends of the range.

Above its capacity the council keeps its leader and about its throughput. Clients send their newest requests first, so the oldest wait for seconds.
No machine here sustained 20,000/s for the five minutes that fill the deduplication window, which would then hold 199 MB.


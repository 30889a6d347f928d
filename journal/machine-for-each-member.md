# Both request paths with a machine for each member

## Questions

One machine of 32 cores is saturated by 31 members, their clients and a flood, so [its runs](request-path.md#against-the-earlier-design) cannot tell a fault of a design from a lack of CPU time.

1. Which of the new request path's failures on one saturated machine remain with a machine for each member, and what limits capacity?
2. Once those are repaired, which design is better overall, in three alternating runs of each scenario?
3. Does the procedure for 1,000 machines work on about 100, and do separate clients turn a failover into a storm?
4. Have the fixes that followed the choice stopped the wrong view changes, and what are the chosen design's figures?

The smallest cluster for a comparison has 31 member machines of 2 cores and one load machine of 4 cores at each site.

The third has two steps. First, 51 machines show whether a real partition, a real power loss, a log of 7 million entries and the auditors work together at the full rate, which two cores cannot show.

## Method

The machines are shared AMD EPYC virtual machines, and other tenants took up to 1.5 of the 2 cores of the worst one. The national round trips are added to user-space tunnels, which use the machines' own cores.
Every run is `bulwark-lab scenario join --setup-time 6s --recovery-time 3s --profile --turn K/2`, so the builds alternate. Waits are in milliseconds, and a p99 is that of the worst site.

## The first version of the new path

These are single runs of `b1c0ba60`, and of the new path as `experiments/request-path.patch` had it in that commit. No run violated a check.

| Scenario | Measure | Earlier design | New path |
|---|---|---|---|
| `steady` | p50; p99 | 91; 207 | 73; 141 |
| `steady --redeem 0.9` | p50; p99; view changes | 149; 358; 0 | 134; 867; 1 |
| `steps` | p99 at 6,000, 9,000, 12,000 and 15,000 a second | 244, 332, 381, 1,860 | 553, 627, 416, 361 |
| | Failed calls at 18,000 and 22,000 | 12%, 20% | 0, 6% |
| `overload` | Certificates a second | 11,205 | 16,384 |
| `overload-light` | Certificates a second; view changes | A load machine missed its setup time. | 3,647; 5 |
| `leader-site-frozen` | Longest wait | 449 | 558 |
| `leader-site-frozen-peak` | Longest wait | 1,201 | 557 |
| `censor-colluders` | p50; longest wait; view changes | 141; 1,013; 1 | 441; 1,119; 3 |
| `withhold-slow-colluders` | Longest wait; view changes | 3,336; 1 | 1,936; 1 |
| `withhold-slow-colluders-light` | Longest wait; view changes | 9,273; 1 | 1 call failed after 10 s; 3 |
| `relays-colluders` | Longest wait; view changes | 15% failed; 10 | 4,409; 0 |
| `ten-mute-colluders` | Longest wait; view changes | 5,449; 11 | 3,474; 10 |
| `ten-leaders-mute-light` | Longest wait; view changes | 6,131; 11 | 3,667; 10 |

- **The waits of 3 to 4.7 s in `censor-colluders` were a lack of CPU time, but one machine had hidden a worse fault.** The new path replaced correct leaders in four scenarios, always because "a certified manifest is in no cut".
  In `censor-colluders` a member complained with a delay estimate of 40 ms while its peak delay was 65 to 93 ms.
- **The leader's machine limits both designs.** At 2,000 requests a second its member uses 0.57 cores, and its tunnel and kernel 0.83 more. The median follower uses 0.32 and 0.25. The tunnel has one thread.
  In a `steady` run the leader made 58,000 writes to its peers with the earlier design, and 85,000 with the new one.
- **Inline requests make the new leader send the most at middle rates.** It sent 17 MB/s at 2,000 requests a second, 68 with redemptions, 70 at 9,000, and 4 at 15,000, where batches carry nearly everything. The earlier leader sent 9, 20, 34 and 50.
- In an overload the median follower used 0.60 cores with the earlier design and 0.92 with the new one, of which 44% verified requests and 17% built blocks.
- In `overload-light` each load machine used 3.4 of its 4 cores, against 1.3 with gateways, at only 1.2 submissions a request. So the clients' own CPU time is part of that collapse.
- In `withhold-slow-colluders-light`, withholding members answered most of the calls that took over 2 s, through all 10 s of the fault. Light clients did not leave them.
- The 50 bulk catch-ups in `relays-colluders` were all of the ten attackers, whose own flood starves them.

## The runs for the choice

Three councils ran at the same time on 108 machines, and the builds alternated on each. A cell has one run of each council. The earlier design is `01a4c0c2`.
A dash is a run that I lost, because 7 s of setup time was too short for 200 light clients on one machine. On one council the repeated requests of `leader-site-frozen-light` also missed their timeout of 1.5 s, with both designs. No other check failed.

| Scenario | Measure | Earlier design | New path, `9af4fe62` |
|---|---|---|---|
| `steady` | p50 | 85, 90, 88 | 78, 75, 75 |
| | p99 | 140, 239, 235 | 180, 198, 186 |
| | Cores of all members | 10.3, 10.1, 10.3 | 10.7, 11.2, 10.8 |
| `steady --redeem 0.9` | p50 | 110, 105, 149 | 118, 105, 106 |
| | p99 | 223, 237, 454 | 336, 360, 305 |
| | Cores of all members | 13.6, 14.2, 13.1 | 15.3, 15.6, 15.4 |
| | View changes | 0, 1, 0 | 0, 1, 0 |
| `leader-site-frozen` | Longest wait | 435, 420, 437 | 515, 492, 406 |
| `leader-site-frozen-light` | Longest wait | 556, 873, – | –, 544, 518 |
| `leader-site-frozen-peak` | Longest wait | 1,289, 1,183, 1,153 | 730, 682, 940 |
| `withhold-slow-colluders` | Longest wait | 1,769, 2,184, 1,164 | 1,207, 1,122, 1,312 |
| `ten-mute-colluders` | Longest wait | 6,356, 5,141, 4,841 | 3,389, 3,359, 3,370 |
| | View changes | 10, 11, 11 | 10, 10, 10 |
| `ten-leaders-mute-light` | Longest wait | 5,391, 5,242, – | –, 3,802, 3,421 |
| | View changes | 11, 12, – | –, 12, 11 |

The other scenarios alternated with `e7e11faa`. The last column ran 20 minutes later on the same machines, without alternation. Between the two, large cuts began to go through relays, and the cap on inline requests rose.

| Scenario | Measure | Earlier design | New path, `e7e11faa` | `9af4fe62` |
|---|---|---|---|---|
| `overload` | Certificates a second | 15,452, 14,097, 8,728 | 22,250, 21,875, 18,493 | 17,362, 19,865, 15,908 |
| `overload-light` | Certificates a second | 1,165, 972, 1,731 | 8,211, 8,412, 9,487 | 9,788, 9,502, 7,607 |
| | View changes | 6, 5, 3 | 5, 2, 2 | 5, 2, 3 |
| `steps` | Highest rate within a p99 of 250 ms | 18,000, 12,000, 6,000 | 2,000, 9,000, 2,000 | 6,000, 6,000, 2,000 |
| | p99 at 9,000 | 272, 193, 580 | 262, 245, 323 | 431, 345, 610 |
| | Certificates a second at 22,000 | 20,074, 19,238, 9,599 | 20,789, 19,017, 18,287 | 17,005, 18,600, 17,584 |
| `censor-colluders` | Longest wait | 948, 1,058, 1,001 | 1,120, 1,076, 1,609 | 2,336, 1,943, 1,361 |
| | View changes | 1, 1, 1 | 1, 3, 2 | 5, 2, 3 |
| `relays-colluders` | Longest wait | 2,621, 461 calls failed, 252 failed | 2,885, 1,938, 2 failed | 1,922, 1,542, 2,365 |
| | View changes | 0, 8, 8 | 0, 0, 0 | 0, 0, 0 |
| `withhold-slow-colluders-light` | Longest wait | 30 calls failed, –, 7 failed | –, –, 2,842 | 3,342, 2,494, 7 failed |
| | View changes | 10, –, 11 | –, –, 3 | 6, 4, 3 |
| `steady --redeem 0.9` | p50 | | 172, 155, 164 | 118, 105, 106 |

The new path is better in overloads and in every attack but `censor-colluders`. The earlier design uses fewer cores, and on two of three councils had a lower p99 with redemptions and reached a higher rate within 250 ms.
The relayed cuts lowered the median with redemptions by a third. They may have cost capacity and waits beside a censor, but those runs did not alternate.

## After the choice

This table is of `c3068164` on three new councils, and is worse than that of `9af4fe62` above in nearly every row.

| Scenario | Measure | Target | Result | View changes |
|---|---|---|---|---|
| `steady` | p50 | | 92, 99, 112 | 0, 0, 0 |
| | p99 | | 197, 185, 307 | |
| `steady --redeem 0.9` | p50 | | 136, 158, 174 | 0, **1**, 0 |
| | p99 | | 511, 592, 863 | |
| `steps` | Highest rate within a p99 of 250 ms | 18,000 | **2,000, 2,000, 2,000**; the next step is 6,000 | 0, 0, 0 |
| | p99 at 9,000/s | | 757, 635, 631 | |
| `overload`: 30,000/s | Certificates a second | 34,400 | **16,979, 15,893, 12,511** | 0, 0, **1** |
| | p99, from 3 s after it | | 165, 177, 156 | |
| `overload-light` | Certificates a second | 0.7 of `overload` | **7,555, 7,934**, – | **3, 1**, – |
| `leader-site-frozen` | Longest wait | 350 | **427, 600, 589** | 1, 1, 1 |
| `leader-site-frozen-light` | Longest wait | 350 | **1,166, 914, 1,199** | **4**, 1, **3** |
| `leader-site-frozen-peak`: 8,000/s | Longest wait | 600 | **3,407; 0.1% fail; 1.6% fail** | 1, 1, 1 |
| `censor-colluders` | Longest wait | 1,200 | **1,456**, 958, **1,925** | **2, 2, 2** |
| `withhold-slow-colluders` | Longest wait | 1,200 | **1,998, 1,208, 1,522** | **2**, 1, **3** |
| `withhold-slow-colluders-light` | Longest wait | 1,200 | **9,305, 3,067, 6,995** | **4**, 1, **5** |
| `relays-colluders` | Longest wait | 1,200 | **9,533, 2,516, 2,718** | 0, 0, 0 |
| `ten-mute-colluders` | Longest wait | 3,500 | **3,845, 4,248, 3,950** | 10, 10, 10 |
| `ten-leaders-mute-light` | Longest wait | 3,500 | **3,889, 4,439**, – | **11, 11**, – |

To tell the code from the hosts, the two then alternated on those same councils.

| Scenario | Measure | `9af4fe62` | `c3068164` |
|---|---|---|---|
| `steady --redeem 0.9` | p50 | 163, 166, 129 | 159, 145, 149 |
| | p99 | 1,654, over 1% failed, 340 | Over 1% failed, 552, 536 |
| | View changes | 0, 1, 0 | 0, 2, 0 |
| `overload` | Certificates a second | 14,438, 15,555, 14,849 | 12,972, 15,541, 13,127 |
| `leader-site-frozen-peak` | Longest wait | 63 calls failed, 907, 133 failed | 1,460, 4,214, 814 failed |
| | View changes | 1, 1, 1 | 1, 2, 2 |
| `withhold-slow-colluders` | Longest wait | 2,063, 1,003, 3,093 | 8,577, 1,235, 6,392 |
| | View changes | 4, 1, 4 | 1, 1, 4 |

The run with 4,214 ms is invalid: the leader changed as the fault began, so the machines paused different sites.

- **Most of the difference is the hosts.** The older commit is much worse on them too, and failed calls here that it had not failed before. The earlier design did not run on these machines.
- The later commit had the longer wait beside withholding members on all three councils, and an eighth fewer certificates on two. That may be a regression, and is not traced.
- The fixes did not stop the wrong view changes.
- In these runs of `leader-site-frozen-peak`, every call over 2 s was of the busiest principal, which sends 1,040 a second. Members refused it for overload after the failover.
  In one run of the manual's table, the frozen site's gateway also sent none of 1,394 calls, "because the client has a backlog".

## The large run as a scenario

The lab had no auditors, no long log on separate machines and no way to survive a real power loss. [`incident`](../docs/scenarios.md#the-incident) adds them to `scenario join`.

| Question | Chosen | Other option, and why not |
|---|---|---|
| How does a log of 1.3 GB reach 31 machines? | Each generates the same one, in 88 to 172 s on 4 cores. | Copying it would send 40 GB through the tunnels. |
| Who cuts the network and the power? | The operator, within a stated delay. The report checks that it happened. | The lab's emulation cannot cut off an auditor's process, nor test a real disk. |
| How does an auditor run? | As the product's own command, in a new process each time | A library call would keep connections and caches that a real auditor lacks. |
| Where is every call checked? | On a member's machine, against the log that it kept. Generated entries are only hashed. | The histories have 190 MB and the log 1.5 GB, so neither is worth copying away. |

### 51 machines

This was one run of the new path at `b3e25f2f`, with members of 4 cores, ten load machines and ten auditors. **Its waits are not valid, because I undersized five load machines.**
Each had 2 cores for 100 requesters and 100 devices. Within 6 s of the step to 2,000 requests a second their median wait was over 4 s, while the five machines with 4 cores stayed at 70 to 140 ms.
A device made 14.5 calls for each redemption. From then on a fifth of the calls failed, the members accepted 500 to 1,200 connections a second, and each member ended with 1,890 connections from the 2,000 clients.

| Finding | Result |
|---|---|
| The six members of a site lose their power | They voted 2.0 to 3.2 s after their start. |
| A member is 6.5 million entries behind | It voted after 10.6 s, and had the whole log after 87 s. |
| Auditors | None of 1,375 commands failed on the side with a quorum. The slowest shard took 208 s, and the slowest mirror 134 s. |
| Ten members equivocate | Eight were convicted. No member held evidence of the other two; see below. |
| View changes | One replaced a correct leader, after the load had ended. |

The run found four faults of the lab:

- A resumed machine profiled for the whole duration again, so its members outlived the others and were reported as unhealthy.
- Members that start from a generated log have a restart fence, so the first leader hands over at once. The partition of `central` therefore missed the leader, and the schedule now cuts off `north`.
- An overloaded load machine got a certificate while the members were stopping, which the report took for a lost entry. It now also says that such a run is invalid.
- The ten members equivocated while they flooded, and [the guarantee of evidence](../docs/recovery.md#evidence) leaves out the statements of a peer that is being ignored or has 512 unsettled ones waiting.
  The scenario's test missed a conviction in 5 of 20 runs with the earlier design, and in 2 of 12 with a pause of 1.2 s after the flood. On an idle council of four, that pause gave no conviction in 1 of 10 runs.
  The kind of flood depends on the second of the clock, so I suspect the votes for future heights, but did not isolate them. `incident` now has no equivocation, and `ten-members-equivocate` checks it without a flood.

### 101 machines

This was one run of `05a400f7`, with 31 members of 4 cores, 55 load machines and 15 auditors. Fifty load machines had one core for 18 requesters and 18 devices.
No check failed, every call was checked against a log of 8,065,582 entries, and none of 2,163 audit commands failed on the side with a quorum. **The run missed all of its targets.**

One load machine was saturated throughout, with 26% of its core stolen. So the last column has the usual range of the other machines' longest waits, read from their list, without those at `north` until 130 s.

| Seconds | Event | p50 | Failed requests | Connections accepted a second | Submissions a request | Longest wait of a typical machine, s |
|---|---|---|---|---|---|---|
| 0 to 20 | 300 a second | 65 | 0 | 241 | 1.02 | |
| 20 to 30 | 1,000 a second | 70 | 0 | 167 | 1.01 | |
| 30 to 50 | 2,000 a second | 107 | 0 | 473 | 1.14 | 0.4 to 0.6 |
| 50 to 80 | `north` is cut off | 200 | 2,389 | 340 | 1.22 | 0.5 to 1.4 |
| 80 to 110 | It is back | 238 | 20 | 853 | 1.41 | 0.9 to 1.2 |
| 110 to 130 | `east` has no power | 226 | 18 | 245 | 1.15 | 0.5 to 0.9 |
| 130 to 150 | It is back | 175 | 10 | 632 | 1.19 | 1.0 to 1.4, until 210 s |
| 150 to 210 | Member 30 catches up | 112 | 4 | 278 | 1.07 | |
| 210 to 225 | Ten members lie | 500 | 21 | 739 | 1.51 | 4 to 7 |
| 225 to 250 | Ten principals flood too | 741 | 44 | 660 | 1.09 | 14 to 19 |

- **Three correct leaders were replaced,** at 33, 103 and 156 s, each because "a certified manifest is in no cut". The busiest machine's tunnel and kernel used 1.0 to 1.2 cores, which is more than the tunnel's one thread.
  The leader had therefore left `north` before its cut-off and `east` before its power loss. **Whether separate clients turn a failover into a storm is not answered.**
- Beside the liars and the flood, the waits grew until the flood ended. The busiest principal has 13% of the load and had 36% of the waits over 5 s. Members refused up to 27,000 submissions each for overload.
- After the cut-off, the one-core machines at `north` took 30 to 40 s to return to normal, and the one with four cores did so at once. So the clients' CPU time probably sustained that delay.
- The members of `east` voted 2.4 to 4.0 s after their start. Member 30 voted after 10.7 s, and had the whole log after 85 s.
- The median member machine spent 0.7 cores in its tunnel and kernel at 2,000 requests a second, against 0.25 with gateways and no redemptions. A device made 12 calls for each redemption, and members ended with about 1,500 connections each.
- The slowest mirror of 7 million entries took 155 s, and the slowest of ten shards 95 s.

## The third release on five machines

These are the figures that the manual had for `263f522`. Each site's members shared one machine of 8 cores, and five more offered the load. A cell has three runs, and the releases alternated. Bold figures missed their target.

| Scenario | Measure | Target | Third release | View changes | Second release | View changes |
|---|---|---|---|---|---|---|
| `steady` | p99 | no slower | 106, **102, 97** | 0, 0, 0 | 116, 96, 94 | 0, 0, 0 |
| `steady-light`: 1,000 clients | p99 | no slower | **115, 116, 109** | 0, 0, 0 | 111, 113, 106 | 0, 0, 0 |
| `bursts`: 50 requests of 8 to 28 KB | longest | no slower | 635, 583, 550 | 0, 0, 0 | 1,466, 1,451, 2,092 | 0, 0, 0 |
| `colluders-small` | p99 | 500 | 226, 213, 232 | 0, 0, 0 | 97%, 26%, 83% fail | 25, 12, 23 |
| `colluders-4k` | p99 | 500 | 152, 142, 124 | 0, 0, 0 | 20% fail, 179, 137 | 22, 0, 0 |
| `colluders-4k-all` | p99 | 500 | 317, 352, 227 | 0, 0, 0 | 12% fail, 1,274, 22% fail | 13, 2, 19 |
| `colluders-28k` | p99 | 500 | 131, 145, 122 | 0, 0, 0 | 674, 958, 422 | 0, 2, 0 |
| `overload`: 30,000/s | certified a second | no lower | 10,738, 13,717, 8,550 | 0, 0, 0 | 1,476, 11,321, 1,555 | 14, 1, 11 |
| | p99, from 3 s after it | normal | **2,440**, 95, 157 | | 1,422, 123, 176 | |
| `steps-narrow`: 10,000 to 20,000/s | certified a second at the last | no lower | 12,172, 17,199, **7,505** | 0, 0, 0 | 9,156, 11,012, 9,556 | 13, 0, 22 |
| `censor` | longest | 600 | 511, 452, 497 | 1, 1, 1 | 579, 469, 486 | 1, 1, 1 |
| `slow` | longest | 600 | 585, 498, 571 | 1, 1, 1 | 535, 503, 564 | 1, 1, 1 |
| `ten-censors` | longest | 3,500 | **3,798, 3,508, 3,727** | 10, 10, 10 | 3,859, 3,465, 4,082 | 10, 10, 10 |
| `ten-leaders-mute` | longest | 3,500 | **3,757, 3,689, 4,011** | 10, 10, 10 | 3,891, 3,633, 4,147 | 10, 10, 11 |
| `ten-mute-colluders` | longest | 5,000 | 4,419, 3,897, 4,906 | 10, 10, **11** | 3%, 1%, 1% fail | 18, 12, 12 |
| `leader-site-frozen` | longest | 350 | **401, 382, 365** | 1, 1, 1 | 897, 601, 626 | 1, 1, 1 |
| `leader-site-frozen-light` | longest | 350 | **445, 371, 469** | 1, 1, 1 | 1,522, 765, 2,320 | 2, 1, 1 |
| `leader-site-frozen-peak`: 8,000/s | longest | 1,000 | **16% fail**, 934, **1,215** | 1, 1, 1 | 100%, 0.1%, 15% fail | 5, 1, 10 |

A request fails when its client's timeout of 2 to 10 s ends. In the floods no honest request waited over 441 ms. Members got at most 1.13 submissions for each request in `overload`,
and 1.22, 1.17 and **1.31** in `steps-narrow`. The [journal](stability.md#the-final-runs) has further runs.

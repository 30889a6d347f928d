# Both request paths with a machine for each member

## Questions

One machine of 32 cores is saturated by 31 members, their clients and a flood, so [its runs](request-path.md#against-the-earlier-design) cannot tell a fault of a design from a lack of CPU time.

1. Which of the new request path's failures on one saturated machine remain with a machine for each member, and what limits capacity?
2. Once those are repaired, which design is better overall, in three alternating runs of each scenario?
3. Does the procedure for 1,000 machines work on about 100, and do separate clients turn a failover into a storm?

The smallest cluster for the first two has 31 member machines of 2 cores and one load machine of 4 cores at each site.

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
- The ten members equivocated while they flooded, and [the guarantee of evidence](../docs/protocol.md#evidence) leaves out the statements of a peer that is being ignored or has 512 unsettled ones waiting.
  The scenario's test missed a conviction in 5 of 20 runs with the earlier design, and in 2 of 12 with a pause of 1.2 s after the flood. On an idle council of four, that pause gave no conviction in 1 of 10 runs.
  The kind of flood depends on the second of the clock, so I suspect the votes for future heights, but did not isolate them. `incident` now has no equivocation, and `ten-members-equivocate` checks it without a flood.

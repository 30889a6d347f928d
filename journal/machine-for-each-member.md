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

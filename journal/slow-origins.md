# Calls at a slow member

Status: in the product. [docs/failover.md](../docs/failover.md#slow-members) has the rules.

## Problem

A call waits for its origin to forward it, and then to build and commit the block. On separate machines, the origins of the slowest 1% of the calls had lost 0.8 cores to other tenants, against 0.2 for a typical call.
Those calls spent 11 ms more on the way to the origin, 27 more until the cut, and 38 more until the answer was checked. A light client makes two calls a second, and learned of a slow member only by waiting for it.
With three of 31 members that slow, one such call for each client is far above 1% of a run's calls. Its penalty then ended after 10 s, and the client tried the member again.

## Options

`BenchmarkSlowHosts` has 31 members of 4 cores, 1,000 light clients and 10 s at 2,000 requests a second. `capped` leaves three followers one slow core. `paused` stops five for half of the time, in pauses of 20 ms on average.
`noisy` also stops every member for 15% of the time. Each figure is the p99 at the worst site in ms, from one deterministic run, with the earlier relays. Without a slow member it is about 95.

| Design | `capped` | `paused` | `noisy` | In `noisy`: submissions a call; calls to another site |
|---|---|---|---|---|
| Clients learn from their own calls | 116 | 162 | 187 | 1.07; 16% |
| **A member tells all its clients of its lag** | 96 | 101 | 152 | 1.04; 14% |
| Also: the first copy may stay at the client's site | | | 151 | 1.04; 13% |
| Also that copy at 1.25 times the usual latency, instead of 1.5 | | | 151 | 1.09; 17% |
| The lag, and 20 ms on the score of every other site | | | 155 | 1.04; 9% |

The last three are [`experiments/first-copy-at-own-site.patch`](../experiments/README.md). I had expected the earlier copy to matter most. But once no call goes to a member that is known to be slow,
the rest of the tail is the council's, and a copy waits for the same block. Calls to another site mostly go to one 8 to 14 ms away, on the way to the leader, and cost little.

| Not built | Why |
|---|---|
| A slow member refuses calls | Released clients would move too. But it may be the only honest member of a pool, so a report must only rank the members. |
| The lag comes only with an answer | Each client would still pay one slow call. A message on each of 700 streams costs about 30 ms of CPU time, once. |
| An absolute threshold | In an overload every member would report a lag, and every client would move. Against the median, at least half of the members report none. |
| A member recognizes a copy whose request is in a block that it has built | With 1.00 to 1.04 submissions a call there is at most 4% to gain. It matters once copies go to f + 1 members by rule. |

The measure is the excess of the heartbeats' round trips, by which relays are also chosen. It includes the waits for a core, for the network interface and for the consensus goroutine.
Byzantine members can lower the median by ten ranks, and attract calls by reporting no lag. Those calls have the same copies, and so the same bound, as before.

## On separate machines

These are single runs of `steady-light --redeem 0.9`, on different hosts before and after. So the counts say more than the times.

| Measure | Before | With the lag, and without the client's own limit |
|---|---|---|
| Members 7, 19 and 25 on one core: requests that they answered after the first 4 s | 1,530 of 51,700 | 0 of 39,600 |
| The same: p99 of all sites; of the worst site, ms | 339; 1,357 | 144; 218 |
| The same: failed requests; failed redemptions | 8; 18 | 0; 0 |
| 4,000 requests a second: failed requests; failed redemptions | 234; 299 | 21; 6 |

A member changed its lag up to eight times in such a run, often in steps 0.1 to 0.3 s apart, so changes are now a second apart. The p99 of redemptions had been 10 to 80 ms above that of requests on a healthy load machine, because a device waited for the slowest of eleven confirmations.
It now takes them from its standby members, and the two are within about 10 ms.

**What remains is the load machines.** In the capped run, three of the four at the worst site had a p99 of 145 to 154 ms. The fourth had 490, and started its calls up to 200 ms late.
All 27 failures at 4,000 a second were on that machine, which then started its calls 0.9 s late, against a timeout of 2 s.

## Calls to another site

On a council that took over 100 ms, a fifth to a half of the calls went to another site. The scenario `slow-council` shows that: it stops every member for 40% of the time, and the typical call takes 150 ms.
I counted the reason for each such call. Over half were [penalties from a new client's first two calls](bugs/api/new-client-leaves-its-site.md). A fifth were clients that had moved to a site 8 ms away, and stayed because the margin for a move is 10 ms.

| Change | Calls to another site | p99 at the worst site, ms | Queries a call |
|---|---|---|---|
| None | 33% | 236 | 1.05 |
| Not kept: a probe after 1.5 times the usual latency, instead of once that | 33% | 244 | 0.91 |
| Not kept: a copy's success is judged by the usual latency, instead of the lowest. This has no margin away from the site. | 32% | 232 | 0.95 |
| **No penalty without a measurement or a report, and no margin away from the site** | 9% | 222 | 1.02 |

Most of the remaining 9% are the 200 ms in which a late call counts against its site. The queries come from calls that pass 200 ms, each of which asks the whole pool. The bound of 220 ms needs them.
With these changes and the responsive relays, `capped`, `paused` and `noisy` have a p99 of 91, 92 and 141 ms.

## The client's own limit

A client whose members all answered late [did not send its calls](bugs/api/client-withholds-its-own-calls.md). That limit had doubled the throughput of [an overload by light clients](load-reports.md#what-a-light-clients-call-costs) on a saturated load machine, before the members limited their batches early.
I could no longer find that gain.

| Run | With the limit | Without |
|---|---|---|
| `BenchmarkBattery/overload-2-cores/light`: certificates a second; p99; failed | 21,974; 3.3 s; 0.03% | 21,837; 2.5 s; none |
| 4 members, and 100 clients that redeem on a quarter of a core: failed requests of 4,260, 5,409 and 8,361 | 1,353, 1,497, 5,395 | 1,360, 2,179, 4,583 |
| The same: failed redemptions | 49, 187, 123 | 45, 61, 14 |

Each figure is one run. The real ones mostly measure the lab's dispatcher, which was seconds late. A client that is short of CPU still sends its requests in batches, which share a QC.

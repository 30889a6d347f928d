# A lost site and its return, with a thousand light clients

## Problem

With 1,000 requesters and 1,000 devices, a frozen leader's site cost a longest wait of 1.3 s, where gateways waited 0.4 s. [The run on 500 machines](large-run.md) also had a storm when a site returned with its clients.
The questions were which stage is the longest, and what the returning clients send.

## The stages of a failover

These are single runs of `leader-site-frozen-light --redeem 0.9` on 31 members and 20 load machines, in ms after the freeze. Three or four members had lost half of their cores to other tenants.

| Stage | `d580c500` | With standbys |
|---|---|---|
| The eleventh complaint | 201 | 181 |
| The 21st member enters the view | 242 | 226 |
| The new leader's first cut | 256 | 269 |
| Its commit at the 21st member | 401 | 450 |
| The commit of the block that ends the backlog | 590 | 564 |
| A typical first redemption of a device at the frozen site | 420 to 610, for a second | 220 to 430, and then 160 |
| The longest wait of a request; of a redemption | 1,486; 2,184 | 679; 708 |

- **Waits over a second came from one saturated load machine,** whose own delay had a p99 of 650 ms. The second run had none, so the last row overstates the gain.
- **A device at the frozen site waited 600 ms.** Its pool has exactly the 11 members that a confirmation needs. It replaced each overdue one by the two nearest others, which were at that same site, and needed three rounds.
- **The backlog waited for its manifests.** They need new QCs in a new view, which took 60 to 95 ms instead of 35, since all origins ask at once. By then the window was full of small cuts. The first cut held only the newest requests, which were still inline.
- In the second run, nearly all waits over 600 ms had been at one of two members on slow machines. [Reports of a member's lag](slow-origins.md) address those.

## Changes

| Change | Its own gain |
|---|---|
| A read asks a silent site last, and replaces each of its members only once | A confirmation at the frozen site takes under 350 ms instead of 654, in simulated time. |
| A device keeps three standby streams | No handshake whichever site freezes, and a first confirmation of 170 to 190 ms. It costs 27% more connections of devices. |
| A new leader gets the oldest requests that went inline, and keeps what exceeds a cut during T / 2 | See the next table. |

These are four simulated failovers of 31 members at 3,800 requests a second, on hosts three times slower than the model's, with three followers paused for half of the time. The first commit came 14 to 22 ms later than before, at about 355 ms.

| What goes inline in a new view | The 20th longest wait | The longest |
|---|---|---|
| The requests that are still inline | 459 to 492 | 471 to 514 |
| Those that ever went inline in the old view | 396 to 419 | 446 to 500 |
| Every request that a light load would have sent inline | 388 to 431 | 432 to 505 |
| The second row, and the leader keeps the excess (chosen) | 376 to 386 | 393 to 460 |
| The third row, and the leader keeps the excess | 378 to 386 | 402 to 460 |

An earlier test had [rejected the second row](slow-leaders.md#the-stages-of-a-failover), at a lower rate and with cuts that held a quarter as much. The third row adds nothing, and would forward requests in an overload too.

**Not tried: a faster detection.** The timeout of a site's silence is a heartbeat's 100 ms plus the peak delay. Counting the leader's cuts and the phases of the site's heartbeats might save 50 ms, but a loss of packets between two sites would then change the view sooner too.

## The return of a site

`BenchmarkSiteReturn` cuts the leader's site off for 16 s, with TCP's retransmission timers for its clients. The figures are single runs at 3,800 requests a second. Each row includes those above it.

| Rule | Submissions in the first 500 ms | The other sites' longest wait, ms |
|---|---|---|
| Before. A cut-off of 20 s gave 42,032 and 1,523. | 31,236 | 1,152 |
| A call that has waited through a member's outage is a retry there, and no copy | 31,998 | 819 |
| The retries follow the calls' own start times, five times as fast | 25,175 | 569 |
| The final code, whose outage must last 1.2 s instead of 500 ms | 21,812 | 685 |

- Every call of the last 5 s had been overdue at every member that came back, and went to the whole pool.
- The windows of 200 clients each doubled until the council was slow, which was at 19,000 requests a second. They protect the council, but not the other sites' latency.
- Most of the remaining submissions go to the returning site's own members, which refuse them while they catch up. That costs the quorum nothing.
- A threshold of 500 ms failed `TestProbeReachesMemberThatHasRecovered`, with 4.75 s against 4. Retries go to one member at a time, so they are slow beside members that withhold calls. That cost remains for a client that was cut off for 1.2 to 5 s.
- A call of a 30 s outage can now wait 6 s more. One that would miss its deadline for that does not wait.

A rehearsal on 101 machines, before these rules, already had no long storm: the other sites' longest wait was 510 ms, and their p99 was over twice its usual value for 7 s.
From 10 to 30 s after the return, 4% of the typical requests still had their origin at another site, against 27% after two minutes on 500 machines.

With these rules, a run on 500 machines had a longest wait of 1,051 ms at the other sites and at most 2.6 submissions a request, against 8,619 ms and 7.0 in the earlier run of that size. Much else had changed too.
It is worse than the rehearsal without them, on other machines, so no real run shows their own gain. Its two failovers cost 636 and 475 ms. The members still accepted 22,000 connections in 3 s.

**Still open: the handshakes.** In the rehearsal the members accepted 15,500 connections in 2 s, or about 35 from each returning client. Spares and the poll for the membership leave a dial pending at every member.
A silent connection also costs two handshakes, since the one that tests the member is discarded. Reusing it would save a quarter.

## Ten liars beside ten floods

That rehearsal missed the bound of 1.2 s only here, with a median of 385 ms and a longest wait of 3.4 s. In the slowest 1%, 1.9 s passed before the cut, and 93% were answered by another member than the first.
The simulator shows the same at 2,000 requests a second. On hosts four times slower than the model's, the median is 293 ms and the longest wait 1.16 s. At six times they are 887 ms and 3.9 s, and a withheld call reaches an honest member after 1.0 to 1.7 s.
So this is the known limit that a withheld call waits for the council's delay two or three times, which `TestWithheldCallsMeetBoundAtAnyDelayOfTheCouncil` shows. It was not changed.
Four liars also led in a row, each for about 4 s, until the members ignored it for an invalid message.

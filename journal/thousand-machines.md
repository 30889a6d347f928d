# 1,000 machines

All of this describes the first release and the commits before it. Its figures are [below](#figures-of-the-first-release), and today's are in
[performance-machines.md](../docs/performance-machines.md).

## What the large run showed

Safety held, and no request failed. Failover did not scale: the loss of the leader's site delayed requests by under 0.4 s
with 5 or 85 clients, and by 5.6 s with 895. The members' logs give the sequence, in seconds after the kill:

| Time | Event |
|---|---|
| 0.24 | All 24 members enter view 1, as quickly as with few clients. |
| 0 to 3 | Clients open about 10,000 connections and send their hedges. |
| 0.94 | Members complain about the new leader. |
| 1.0 to 2.2 | Members report as few as 7 reachable members, hardly more than those on their own machine. |
| 2.0, 3.8 | Views 2 and 3. |
| 7 | p99 is back under 250 ms. |

The member machines still had 1.4 to 2.6 idle cores. So the likely bottleneck was each machine's user-space tunnel, which six members
and all their clients share. That was an inference from the lost heartbeats; the runs on 300 machines, below, measured it.

The load came from the client. Its connection budget allowed about 13 extra connections, which looks small for one client. But
every client sees a view change at the same instant. The pool treated a stream with one late answer as lost and replaced it, and
each hedge made another stream late.

## Changes

| Change | Reason | Gain |
|---|---|---|
| A stream that is ready keeps covering its site, even if it is late | A view change needs no new connection | Connections after the loss of a site: 665 to 1,824 before, 104 to 199 after |
| The pool stops growing at f + 1 streams | One of them is honest, so more cannot help | In a simulated 10 s stall, 6 connections a client instead of 14. With a real 1 s stall, the slowest request fell from 3.0 to 3.4 s to 2.2 to 2.6 s. |
| A probe is also due after 5 s of requests | Probes came every 50 requests, so a client that sends one a second stayed at a far site for minutes | In the simulated test, 53 ms before and at most 35 ms after. The large run already had this change. |

## Wrong guesses and open points

- The rehearsal with 85 clients showed no storm, because the budget is per client.
- 895 client processes on five machines did not reproduce the collapse. That set-up lacks the 1,000 tunnel peers and the auditors.
  It took an added pause of 1 s to get a storm of the same size. So those runs showed only that the fix shrinks the storm.
- Hedges are unchanged. A burst of 20 a client is about 18,000 extra submissions, and it is what gets one request past ten faulty members in 500 ms.
- Clients retry each member of a lost site separately, which came to 13,900 refused connections in the first second.
- The leader stayed at `south` after `central` returned. For a client at `central`, that raises the floor from 26.8 to 44.5 ms.
- At 300/s a block has three requests and costs nearly the CPU time of a full one. A member machine is half busy, so adding blocks is
  unlikely to close the gap to the floor.

## Reproducing the collapse on 300 machines

The fix was unproven, since the old code had failed only on 1,000 machines. So `56cfe3f` and `2cc8b40` alternated on 300, with the same numbers
of operators and auditors. Each member machine recorded the CPU time of its members and of its tunnel four times a second, and sent
a UDP echo to the other member machines ten times a second. The echo shows a delay that no member causes.

The old code collapsed in two runs of three, with the signature of the large run: three view changes, about 11,000 connections in 3 s, and
in one of them a member that reached only 7 peers. The new code needed one view change in all three.

| Run | Busiest tunnel over 0.5 s (cores) | Idle cores there | Slowest echo (ms) | TCP retransmissions in 3 s | Submissions in 4 s | Slowest request (ms) |
|---|---|---|---|---|---|---|
| Old, no collapse | 0.90 | 2.4 | 75 | 268 | 9,815 | 534 |
| Old, collapses | 0.96, 0.98 | 1.3, 1.3 | 468, 1,241 | 2,684, 2,947 | 36,845, 37,200 | 2,027, 3,753 |
| New | 0.82 to 0.86 | 1.5 to 2.4 | 75 to 91 | 139 to 267 | 10,708 to 11,452 | 541 to 572 |
| Old, next site paused for 1 s | 1.00, 1.00 | 1.7, 1.3 | 2,091, 1,882 | 7,625, 7,877 | 36,759, 35,817 | 7,166, 5,331 |
| New, next site paused for 1 s | 0.98 | 1.3 | 637 | 2,187 | 36,780 | 3,056 |

The tunnel has one thread, and uses 0.6 to 0.8 cores before any fault. A view change makes every client's streams late. The old client
answered with handshakes, the tunnel saturated, and requests forwarded to the new leader were late. Members complained that timed requests
were overdue, and the next view change prolonged the stall. The new code stays under that threshold, but not by much: a pause of 1 s crosses it.
Both client and members differ between the commits, so these runs do not give each change's own gain.

- On-demand links were a suspect, since this network delays the first packet to a peer after 30 s of silence. They are not needed as an
  explanation: the echo was slow between member machines, whose links are never idle. Their effect on clients was not measured.
- The large run's p99 of 151 ms in steady state was blamed on the number of clients. On one set of member machines, p99 was 105 ms with 5
  operators, 104 with 900, and 112 to 126 with the auditors too. The old code was no slower, at 111 to 124. TLS handshakes were 2.6% of the
  profile of a member at `west`, so there was nothing in the API server to fix. The rest of the gap to 151 ms is unexplained.
- Hedges fill the same budget in the old and the new client: about 37,000 submissions in 4 s, of 8,000 requests, whenever a stall reaches a second.
- Not fixed on that request path: one run of the new code changed view without a fault, 1.2 s after a step from 300/s to 2,000/s and 2.2 s after the first request.
  Other tenants took 0.7 cores of the leader's machine, which accepted about 900 connections a second, five times the usual rate.
  The echo to it took up to 129 ms, and
  members complained that timed requests were overdue. The other 11 runs with 900 operators had no such view change. The kill then hit
  `north` and not `central`, so that run is not in the rows for the pause.
- Three pairs of runs with the pause were planned. The councils of the earlier runs filled the disks after two.

The earlier comparison, with 895 client processes on five 8-core machines, in three alternating runs each:

| Fault | Client | New connections in 5 s | Slowest request | View changes |
|---|---|---|---|---|
| `central` is killed | Old | 751, 665, 1,824 | 508, 502, 821 | 1, 1, 1 |
| | New | 145, 104, 199 | 461, 467, 439 | 1, 1, 1 |
| The same, and the next leader's site is paused for 1 s | Old | 9,273, 9,483, 9,205 | 3,079, 3,385, 3,001 | 2, 3, 2 |
| | New | 5,712, 5,657, 4,970 | 2,541, 2,637, 2,205 | 2, 2, 2 |

A rehearsal of the large run on 100 machines (85 operators, 10 auditors) had p99 94 ms at 2,000/s, one view change, and a slowest request of 348 ms.

## The deployment guide on five machines

The guide was followed from a release archive, with one member on each of five machines and each administrator's key on a different
machine. All five sites computed the same council ID, `doctor` passed, and the request was approved.

- The machines do not run systemd. `systemctl enable --now` enabled the unit but could not start it, so the guide's other way, `member run`
  as the user `bulwark`, was used. `systemd-analyze verify` accepts the unit; its sandbox settings and `journalctl` were not exercised. No Prometheus was run.
- The scrape example could not have worked, since step 2 left metrics on loopback. The guide now says how to open the port. From another
  machine `/metrics` then answers 200 and `/debug/pprof/` 403.
- The guide did not mention the passphrase of `keygen`, the `descriptors/` directory, or the warning of `doctor` without `--key`.

## A machine for each member

Earlier runs put a site's six members on one machine, and I blamed that for missing p99 80 ms. With 31 machines the p99 was 90 to 94 ms, against 95 to 154 on five in the same hour,
and 80 to 98 on five on a quieter day. Contention goes, but each hop inside a site now crosses a tunnel of 1 ms, and other tenants took up to 1.8 cores of a relay's machine.
I replaced the two worst machines before those runs, and others became as bad.

| Attempt, three alternating runs of 8 s | p99, ms |
|---|---|
| Default | 93, 102, 86 |
| `GOMAXPROCS=2` on the 8-core machines | 86, 91, 93 |
| Proposals sent directly, not through relays | 96, 98, 96 |

I also suspected TCP's congestion window, with 30 small packets in flight from `west`. In 100 samples of every socket on every machine, none had unsent bytes.

After the loss of a site the p99 was worse than that of the [baseline](baseline.md), `625bcec`, in all three pairs (116 to 135 against 112 to 114). A QC then needs 21 of 24 members, so the relay's extra hop for proposals
is the likely cause. That was not isolated.

One principal's flood raises the others' p99 by a quarter here, and 2.1 to 2.3 times on five machines. So that cost comes from sharing a machine: the flood's share of 4,000 entries/s triples its members' load.

## Figures of the first release

Latencies are in milliseconds, on AMD EPYC virtual machines with the national round trips added to user-space tunnels. Where each member
had its own machine, the first of each site had 8 cores and the others 2. Otherwise each site had one machine with 8 cores.

### One client at each site

Each member has its own machine, unless stated. A cell lists three runs, which alternated between commit `761c9d1` and commit `625bcec`.
No request failed. Other tenants took 2 to 8 cores of the 31 machines together. Bold figures miss their target.

| Setting | Seconds | Measure | Target | Measured | `625bcec` |
|---|---|---|---|---|---|
| 2,000/s | 20 | p50 | | 68, 63, 65 | 65, 66, 64 |
| | | p99 | 80 | **94, 90, 90** | 97, 90, 100 |
| | | p99.9 | 100 | **112, 104, 111** | 105, 98, 123 |
| The same on five machines | 15 | p99 | 80 | **154, 113, 95** | 116, 97, 95 |
| From 2 s after the loss of the leader's site | 9 | p99 | 110 | **135, 116, 129** | 114, 112, 114 |
| | | slowest request of the failover | | 325, 337, 389 | 454, 445, 401 |
| 100 Mbit/s between each pair of sites | 10 | p99 | 100 | 90, 88, **101** | 91, 94, 107 |
| 300/s | 7 | median above the floor, worst site | 10 | **27, 29, 25** | 24, 30, 26 |
| A lone request, at 8/s | 10 | the same | 10 | **19, 23, 19** | 19, 30, 20 |

By the client's site, as p50 and p99, each the worst of the three runs:

| Setting | central | north | east | south | west |
|---|---|---|---|---|---|
| Propagation floor, leader at `central` | 26.8 | 30.5 | 36.5 | 44.5 | 54.5 |
| A lone request (p50 only) | 50 | 50 | 54 | 62 | 74 |
| 300/s | 56, 71 | 58, 70 | 62, 76 | 69, 83 | 82, 96 |
| 2,000/s | 63, 98 | 64, 85 | 69, 94 | 72, 93 | 80, 103 |
| Propagation floor without `central`, leader at `north` | | 47.8 | 52.5 | 58.5 | 76.5 |
| After the failover | 93, 115 | 82, 98 | 92, 108 | 106, 129 | 120, 149 |

#### Where the time goes

Means at the member that served each site's client, in the second run at 2,000/s:

| Stage | central | north | east | south | west |
|---|---|---|---|---|---|
| `order`: admission to the proposal's arrival | 10.7 | 19.4 | 25.9 | 34.2 | 43.5 |
| of which the round trip to the leader | 0.5 | 8 | 14 | 22 | 32 |
| `commit`: the proposal's arrival to its commit | 40.5 | 35.7 | 32.7 | 32.5 | 32.4 |
| of which propagation | 26 | 22 | 22 | 22 | 22 |
| of which `vote`: verification, execution and fsync | 2.0 | 2.8 | 1.5 | 2.7 | 2.6 |
| Busy cores of its machine, and of its relay's | 1.0, 2.1 | 1.1, 2.0 | 0.9, 2.2 | 1.1, 2.2 | 1.1, 2.1 |

- Ordering takes 10 to 12 ms more than propagation. About 5 ms of that is the wait for the next block.
- The two voting rounds take 10 to 15 ms more than propagation. Each has an fsync, a hop through a relay, and the tunnels.
- The client's signature, its round trip inside the site and its verification add about 4 ms.
- CPU time follows blocks, not requests: a member's machine is 0.8 cores busy at 300/s.

### 900 clients on 300 machines

Three runs of 55 s at commit `2cc8b40`. Besides the five member machines, 270 one-core machines ran 900 operator processes, and 25 ran 100
auditor loops. The members at `central`, the leader's site, were killed at 27 s and restarted at 41 s. The shortest round trip was about
3 ms, and other tenants took up to 1.1 cores of the machine at `west`.

All 279,287 requests were certified, and each client verified its certificates. In each run the merged histories had no conflict, and matched
the logs of all 31 members. The sites' columns are p50 and p99, each the worst of the three runs.

| Seconds | Phase | p50 | p99 | p99.9 | central | north | east | south | west |
|---|---|---|---|---|---|---|---|---|---|
| 2 to 10 | 300/s | 67, 64, 66 | 110, 97, 97 | 123, 106, 110 | 55, 77 | 60, 85 | 64, 88 | 74, 101 | 90, 119 |
| 12 to 26.5 | 2,000/s | 74, 73, 70 | 126, 117, 112 | 155, 137, 130 | 64, 88 | 68, 100 | 70, 95 | 82, 117 | 99, 145 |
| 26.5 to 32 | `central` is lost | 108, 104, 102 | 498, 462, 488 | 551, 512, 536 | 105, 504 | 99, 499 | 101, 484 | 110, 503 | 131, 510 |
| 32 to 41 | Without `central` | 108, 104, 103 | 156, 150, 148 | 175, 168, 165 | 105, 145 | 99, 133 | 101, 133 | 114, 152 | 129, 167 |
| 41 to 46 | `central` returns | 94, 97, 84 | 160, 149, 140 | 185, 165, 151 | 90, 145 | 88, 140 | 88, 151 | 101, 165 | 118, 170 |
| 46 to 54 | All sites, leader at `north` | 83, 74, 73 | 131, 127, 118 | 150, 153, 136 | 76, 111 | 74, 116 | 78, 112 | 92, 132 | 105, 141 |

The targets of p99 80 ms, and 110 ms after the failover, are not met here. The leader does not move back to a site that returns.

| Measure | Result |
|---|---|
| Return | All 31 members voted within 3 s of the restart. The seven at `central` accepted 4,000 to 4,300 connections in that time. |
| Auditors, each about every 5 s | 3,242 passes of `audit monitor` (p50 399 to 439, p99 1,018 to 1,664) and as many of `audit prove` (p50 252 to 255, p99 490 to 616), from process start to exit. None failed, and every proof passed `audit verify`. |
| Members | At most 171 MiB each. |

The number of operators has little effect in steady state. The auditors, which open about 800 connections a second, add 10 to 20 ms at p99.
On the same member machines at 2,000/s, with one run for each of the first two rows:

| Clients | p50 | p99 | p99.9 | Busy cores of a member machine | of which the members | of which the tunnel |
|---|---|---|---|---|---|---|
| 5 operators | 68 | 105 | 126 | 4.5 to 4.8 | 3.6 to 3.7 | 0.5 to 0.7 |
| 900 operators | 69 | 104 | 116 | 4.6 to 5.2 | 3.5 to 3.9 | 0.6 to 0.7 |
| 900 operators and 100 auditors | 70 to 74 | 112 to 126 | 130 to 155 | 4.8 to 5.5 | 3.6 to 4.1 | 0.6 to 0.8 |

#### The fault window and the reconnect storm

The three runs alternated with three of commit `56cfe3f`, whose client opens more connections as soon as its streams are slow. Those too
certified every request and passed the check. At 2,000/s they had p99 124, 121 and 111.

| After the loss of `central` | `2cc8b40` | `56cfe3f` |
|---|---|---|
| View changes | 1, 1, 1 | 1, 3, 3 |
| Longest time without a certificate | 338, 297, 326 | 276, 1,339, 811 |
| Slowest request | 572, 541, 563 | 534, 2,027, 3,753 |
| Requests over 1 s | 0, 0, 0 | 0, 3,523, 5,274 |
| Connections that the other sites accepted in 3 s (about 1,900 without a fault) | 2,828, 2,592, 2,850 | 3,405, 10,928, 11,619 |
| TCP resets from `central` in the first second | 13,286, 12,952, 13,048 | 12,615, 15,190, 15,600 |
| Cores of a remaining machine in 3 s: the members | 3.4 to 3.9 | 3.1 to 4.6 |
| The same: the tunnel | 0.6 to 0.8 | 0.6 to 0.9 |
| The busiest tunnel's cores over 0.5 s | 0.86, 0.85, 0.82 | 0.90, 0.96, 0.98 |
| Slowest UDP echo between the remaining machines (about 60 without a fault) | 75, 83, 91 | 75, 468, 1,241 |
| Requests answered by the client's own site, from 5 s after the return | 99%, 99%, 99% | 74%, 54%, 50% |

A machine's tunnel has one thread, which carries the traffic of six members and all their clients. The storm saturates it while the
machine still has an idle core. The members' own messages are then late, and they replace a correct leader.

A longer stall still causes a storm. When `north`, the next leader's site, was also paused for 1 s, `2cc8b40` reached view 2, the other sites
accepted 8,136 connections in 3 s, and the slowest request took 3.1 s (one run). With `56cfe3f` it was view 3, about 11,300 connections, and 7.2 and
5.3 s. In a further run of `2cc8b40`, a step from 300/s to 2,000/s after 1 s of load caused a view change without any fault, and a slowest request of 0.7 s.

#### 1,000 machines, at commit `56cfe3f`

One run of 85 s with members of that commit, 895 operator machines and 100 auditor machines. It has not been repeated with later code.
`central` was killed at 40 s and restarted at 60 s. All 135,997 requests were certified, and the merged histories matched the logs of all 31 members.

| Seconds | Phase | All: p50, p99, p99.9 | central: p50, p99 | north | east | south | west |
|---|---|---|---|---|---|---|---|
| 5 to 20 | 300/s | 70, 104, 118 | 59, 77 | 63, 83 | 73, 101 | 72, 94 | 88, 112 |
| 20 to 39.5 | 2,000/s | 87, 151, 183 | 73, 126 | 77, 126 | 91, 164 | 88, 131 | 105, 164 |
| 39 to 47 | `central` is lost | 1,135, 4,838, 5,359 | 1,175, 4,837 | 1,100, 4,918 | 1,119, 4,761 | 1,091, 4,782 | 1,165, 4,887 |
| 47 to 60 | Without `central` | 114, 184, 228 | 117, 182 | 111, 183 | 110, 176 | 99, 172 | 134, 199 |
| 60 to 65 | `central` returns | 110, 171, 192 | 114, 171 | 107, 163 | 107, 160 | 97, 151 | 131, 187 |
| 65 to 85 | All sites, leader at `south` | 97, 157, 246 | 101, 156 | 94, 146 | 94, 148 | 82, 134 | 115, 174 |

The loss cost three view changes. The longest time without a certificate was 2.4 s, the slowest request took 5.6 s, and the other sites accepted
11,700 connections in 3 s, against 2,000 before. None of the 3,270 audit passes failed.

### Memory over 30 minutes

At 2,000/s with no fault, at commit `1db08f7`, the largest resident set of any member was 198 MiB, against a target of 256 MiB.
It is flat after the first five minutes. Each of the 31 members was sampled every 10 s.

| Minutes | 0 to 5 | 5 to 10 | 10 to 15 | 15 to 20 | 20 to 25 | 25 to 30 |
|---|---|---|---|---|---|---|
| Medians of the five sites (MiB) | 125 to 136 | 136 to 151 | 130 to 147 | 134 to 148 | 131 to 148 | 134 to 148 |
| Largest (MiB) | 162 | 195 | 182 | 184 | 181 | 198 |

All 3,599,307 requests were certified, with no view change, and the slowest took 323 ms. The load was six consecutive runs of
`bulwark-lab run --council council/council.json --rate 2000 --duration 300s` on one machine at `central`.

## Five machines at `1bceff1`

The tables below compare `1bceff1` with the first release, `0ca65fc`. Single runs before them:

| Commit | Worst site's p99 at 2,000/s; with the leader order | Longest wait, site frozen | p99 at 10,000/s; 14,000/s |
|---|---|---|---|
| `0ca65fc` | 106 | 511 | 118; 152, at `central` |
| `cec1a85` | 114; 84 | 657 | 246; timeouts |
| `a7985ae`, with one signature batch a block and fewer hedges | | | 211; 318 |

The order's gain in that run did not repeat. In the three later ones its p99 was no better than without it, while other tenants took 0.5 to 1.1 cores at `east`.

Detection is not why the frozen site costs more. Both `0ca65fc` and `cec1a85` entered view 1 after 295 ms. The first release then stamped its first block
at 320 ms, and a client had it at 468 ms; `cec1a85` stamped it at 395 ms, and the client had it at 593 ms. The guess, not tested, is that every member first
verifies and forwards the requests that were passed on.

### At 2,000 requests a second

Latencies are those of the worst client site. The leader order is the suggested one, which starts with `east`. No request failed.

| Measure | Target | `1bceff1` | With the leader order | First release |
|---|---|---|---|---|
| p50 | | 85, 78, 81 | 77, 83, 78 | 82, 78, 78 |
| p99 | 80 | **106, 96, 98** | **100, 111, 108** | 101, 91, 91 |
| Busy cores of the five member machines, with their tunnels | | 18.6, 18.9, 19.1 | 19.1, 17.9, 18.7 | 21.6, 21.0, 20.9 |
| Longest wait when the leader's site is frozen | 350 | **685, 1,094, 1,354** | **622, 708, 629** | 514, 568, 539 |
| Longest wait in a rolling restart | 200 | 196, 195, 200 | | 323, 333, 329 |
| Longest wait in the [upgrade](../docs/runbooks.md#upgrade) from the first release | | 1,449, 1,564, 1,986 | | |

Each frozen site cost one view change. The two waits over 1 s were at `west`, for requests sent 2 to 3 s after the freeze; their cause is not known.

### Capacity

The rate steps from 2,000 to 10,000 a second, and then rises by 2,000 every 5 s. Clients give up after 2 s, and "timeout" means that more than 1% did.

| Worst site's p99 at | 10,000/s | 12,000/s | 14,000/s | 16,000/s | 18,000/s | Highest rate within 250 ms; target 22,000 |
|---|---|---|---|---|---|---|
| `1bceff1`, run 1 | timeout | timeout | timeout | timeout | timeout | **under 10,000** |
| Run 2 | 221 | 222 | 304 | timeout | timeout | **12,000** |
| Run 3 | 1,368 | 369 | 1,598 | timeout | timeout | **under 10,000** |
| First release, run 1 | 148 | 192 | 210 | 214 | 290 | 16,000 |
| Run 2 | 140 | 144 | 184 | 302 | 411 | 14,000 |
| Run 3 | 130 | 166 | 201 | 246 | 734 | 16,000 |

In its first run the overload replaced 11 correct leaders. The other runs had no view change. The member machines were 5 to 7 cores busy.
[Hostile principals](independent-check.md#twenty-minutes-at-1bceff1) can cause the same collapse.

### Method

```sh
bulwark-lab init --dir council --hosts host0,host1,host2,host3,host4    # optionally --leader-order east,south,central,north,west
bulwark member run --dir council/members/07 &                           # for each member, on its site's host

# On each site's load machine:
bulwark-lab run --council council/council.json --site north --rate 400 --duration 27s --start-at "$T" --history north.jsonl
```

Every run starts a new council, and uses its own release's client. Percentiles come from the histories, without the first 2 s.

| Setting | Procedure |
|---|---|
| Steady state, then the frozen site | After 22 s, the members at the leader's site get SIGSTOP for the remaining 5 s. |
| Capacity | `--phases 400:2s,2000:5s,2400:5s,2800:5s,3200:5s,3600:5s --timeout 2s` |
| Rolling restart | Every 4 s the members of one site get SIGTERM and start again. The leader's site is last. |
| Upgrade | A council and clients of the first release run while `policy check` passes. All members get SIGTERM, and `1bceff1` starts 0.5 s later. `status` then showed rules version 2 in each run. |

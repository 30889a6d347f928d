# 1,000 machines

The figures are in [performance-machines.md](../docs/performance-machines.md).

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
- Open: one run of the new code changed view without a fault, 1.2 s after a step from 300/s to 2,000/s and 2.2 s after the first request.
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

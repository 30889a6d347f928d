# Waits under faults, with the first release's timeouts

These runs were the manual's figures until the pacemaker replaced those timeouts. They were not repeated with the second release.
The scenarios and their targets are in [the manual](../docs/fault-tolerance.md).

## On one machine

31 member processes and their clients share one 32-core AMD EPYC virtual machine. The load is 2,000 requests/s over the emulated
[national WAN](../examples/national-wan.json). Each row but the last is a schedule in [`examples/faults`](../examples/faults), and each
figure is one run at commit `7d566f6`. Every run also passes [the lab's checks](../docs/lab.md#checks).

    go test ./internal/lab -run TestTargets -targets -v -timeout 30m     # all rows; TestTargets/NAME for one

| Scenario | Target | Measured |
|---|---|---|
| `leader-killed` | longest wait 600 ms | 250 ms |
| `leader-frozen` | the same | 420 ms |
| `leader-site-killed` | the same | 293 ms |
| `leader-site-frozen` | the same | 440 ms |
| `leader-site-partitioned` | the same | 447 ms |
| `ten-leaders-killed` | longest wait 1 s | 246 ms |
| `ten-leaders-mute` | longest wait 5 s | 3.5 s |
| `leader-slow`, six delays from 50 ms to 2 s | longest wait 1.5 s, then p99 200 ms | 1,458 ms, then at most 137 ms; 938 and 142 ms in a second run |
| `leader-censors-principal` | the same | 767 ms, then 83 ms |
| `leader-censors-site` | the same | 762 ms, then 76 ms |
| `ten-members-flood` | p99 at most twice normal | 130 ms against 74 ms; see below |
| `principal-floods`, at 20,000/s | the others' p99 at most twice normal | 98 ms against 76 ms |
| `overload`, 60,000/s for 10 s | no view change, bounded memory, urgent requests served, normal 2 s later | no view change, 181 MiB, every urgent request within 476 ms, p99 105 ms from 2 s after the end |
| `ten-members-equivocate` | all convicted within 5 s | 41 ms, to the time of the last convicting block |
| `site-cut-off` with its clients, for 60 s | it approves nothing, and rejoins | both held; no failure at other sites |
| `split-20-11`, for 10 s | nothing approved | nothing approved; certificates 281 ms after healing |
| `bad-disks`: 10 wiped, stale or corrupt | no failed request | longest wait 366 ms; 10 rejoins |
| `relays-drop`: no member relays | no view change | none; longest wait 219 ms |
| `no-fault`: 10 minutes with idle gaps and bursts | no view change | none |

No request of the measured load failed, except at the site that was cut off.

- The member flood varies with how many clients use a flooder, each of which costs about 25 late requests. Of 20 runs, 19 met the target, with a median p99 of 124 ms;
  **one missed it with 165 ms against 76**. A QC then needs all 21 other members, so the flood costs more on a starved host: with 3 to 10 cores withheld, 1.6 to 4.3 times normal.
- During the overload, requests that are not urgent had a p99 of 1.7 s and waited up to 3.4 s, since the client retries a refused request. 3% of the flood was certified within its 1 s timeout.
- A leader that delays proposals by 50 ms is not replaced. One that delays them by 100 ms is.

## On five machines

Five 8-core virtual machines each ran one site's members with `bulwark-lab members`, with the national WAN's round trips between them
on a tunnelled network. A sixth, at `central`, ran all clients at 2,000 requests/s, and a seventh the request floods, as in [lab.md](../docs/lab.md#several-machines).
Unless stated, each figure is one run, before proposals went through relays. No request of the measured load failed. The end of an outage takes one view change, because the proposals in flight have expired.

| Scenario | Measured |
|---|---|
| 11 members paused for 10 s | one view change, 0.2 s after the pause; the backlog drained at about 15,000/s; p99 108 ms in the third second, and 473 ms in the seventh |
| All members without power for 10 s | one view change; p99 84 ms in the fourth second after the restart |
| `ten-leaders-mute` | longest wait 3.6 s |
| `ten-members-flood` | no view change; p99 506 ms against 105 ms, with the tunnel 80% busy on the two machines examined |
| `principal-floods` | the others' p99 358, 237 and 203 ms against 154, 113 and 95, at commit `761c9d1`; with a machine for each member, 111, 118 and 108 against 94, 90 and 90 |
| `overload` | no view change; longest wait 3.7 s, and 0.55 s for urgent requests; p99 94 ms from 2 s after the end |

In the overload, the long waits are those of the busiest principals, which the flood shares. Members refuse their excess at once, and the client retries it.

## Power loss on five machines

Five 8-core AMD EPYC virtual machines each ran one site's members with `bulwark member run`, with the national WAN's round trips
between them. Five more offered 400 requests/s each for 45 s, as in [lab.md](../docs/lab.md#several-machines). Three times, all members
were killed at once, their disks dropped every unsynced write, and they were restarted 2 s later.

| | Target | Measured |
|---|---|---|
| Certified decisions lost | 0 | 0 of 89,932, by a retry of each and by all 31 logs |
| Failed requests | | 0; the longest wait was 5.3 s |
| From restart to the first certificate | 5 s | 0.65, 0.73 and 0.76 s |

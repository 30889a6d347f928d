# The incident on many machines

## Questions

The [first rehearsals](machine-for-each-member.md#the-large-run-as-a-scenario) saw no failover, because wrong view changes had moved the leader away from both faults.

1. On 101 machines: does the corrected procedure hit the leader's site, and which of the incident's targets does the repaired request path still miss?
2. On 1,000 machines: do a thousand separate clients turn a failover into a storm, and is every answer right? Only separate machines give each client its own CPU, TCP stack and timers.

## Making the run valid

| Problem of the first rehearsals | Change | Other option, and why not |
|---|---|---|
| The leader had left the site that was cut off. | The schedule names `leader_site`. The members record who leads at that time, and the operator reads the same metric. | A preferred site would bring the leader back, but adds handovers that no fault explains. |
| Phases of 30 s hid what a failover does. | The report has each second's submissions, connections and waits, and compares those around a view change. | |
| A saturated load machine looked like a slow council. | Each record has the lab's own delay, and the report prints the worst machine's. | A dispatcher that generates arrivals ahead would only move the queue, if the machine has no CPU time for the calls. |
| One lost machine voided the report. | It is a violation, and the report covers the others. | |
| The tunnels of a large cluster delay the first packet to a peer that has been idle for 30 s. | Every machine sends each member an ICMP echo every 10 to 15 s. Their round trips also show what the network did without the product. | |

## 101 machines

This is one run of `ef7ef8cc`, with four commits of the client and the shares that landed later. Its devices still reused their confirmations for 3 s, which main has since dropped.
The members had 4 cores, of which other tenants took 0.6 at the median and over 2 on the worst. Fifty of the 55 load machines had 2 cores. Every call was checked against a log of 8,016,661 entries, and none was wrong.

| Seconds | Event | p50 | Longest wait on the side with a quorum | Submissions a request, at most | Connections a second, at most |
|---|---|---|---|---|---|
| 30 to 58 | 2,000 a second | 167 | 803 | 1.3 | About 220 |
| 59 | The leader's site is cut off | 335 | 1,288 | 1.4 | 2,107 |
| 89 | It is back | 1,537 | 4,316 | 5.9 | 11,560 |
| 119 | `east` loses its power | 296 | 1,216, just after a wrong view change | 1.8 | 276 |
| 180 to 209 | Member 30 catches up | 105 | 848 | | |
| 210 to 225 | Ten members lie | 2,749 | 92 calls failed | 13.8 | 2,811 |
| 225 to 250 | Ten principals flood too | 3,996 | 97 calls failed | | |

- **The failover was no storm, but the site's return was.** Its 400 clients dialed all 31 members within one second, and sent 30 s of queued calls several times each. The other sites' p99 rose from 0.5 to 3.9 s, for 6 s.
- Two correct leaders were replaced, at 4 and 116 s. Each had over 2 of its 4 cores stolen in that second.
- Once the ten liars are ignored, a quorum needs every honest member, so the council runs at the pace of the worst honest machine. Two with half of their cores stolen were the last voter in 155 of 220 blocks.

## 500 machines

**The pool refused a cluster of more than 500 machines, so this is half of the planned size.** The clients were not reduced: 369 machines ran 1,107 requesters and as many devices, and 100 more audited.
The members had 4 cores, of which other tenants took 0.3 to 0.6 at the median and 2.3 on the worst. Every other machine had one core, but for five that also sent the flood.
This is one run of `2618d7ed` with six commits of the leader, the shares, the cut and the client that had not landed yet. A partition took about 5 s to reach all machines.

No answer was wrong: every call was checked against a log of 8,033,213 entries. On the side with a quorum, one of 930,836 calls failed, and none of 13,846 audit commands.
Each of the six view changes replaced a leader that was cut off, had lost its power, or lied. **The waits missed P7's 1.2 s narrowly in both failovers, and widely at the site's return and beside the liars.**

| Seconds | Event | p50 | Longest wait on the side with a quorum | Submissions a request, at most | Connections a second, at most | Seconds until the p99 was normal |
|---|---|---|---|---|---|---|
| 0 to 20 | 300 a second | 87 | 540 | | | |
| 30 to 50 | 2,000 a second | 102 | 390 | 1.04 on average | About 1,100, probably most of auditors | |
| 65 | The leader's site is cut off | 375 in the worst second | 1,265 | 1.5 | 4,545 | 3 |
| 87 | It is back | 2,729 in the worst second | 8,619 | 7.0 | 14,194 | 10 |
| 115 | The next leader's site loses its power | 355 in the worst second | 1,278 | 1.2 | 1,217 | 1 |
| 135 | It is back | 174 | 659 | 1.1 | 3,429 | 0 |
| 150 to 210 | Member 30 catches up | 186 | 910 | 1.09 on average | | |
| 210 to 225 | Ten members lie | 949 | 17,392 | 5.2 | 4,336 | |
| 225 to 250 | Ten principals flood too | 2,584 | One call failed after 30 s | | | Over 10 after the end |

- **A failover is no longer a storm.** [The first run with a thousand clients](thousand-machines.md), in which the site was killed, had three view changes, 11,700 connections in 3 s and a wait of 5.6 s. This one had one view change, 7,200 connections in 3 s against 3,400 before, and 1.3 s.
- **The return of a site with its clients is one.** Members accepted 22,000 connections in 2 s, and building a block took 350 ms instead of 8. The share of requests whose origin was at another site rose from 4% to 84%, and was still 27% two minutes later.
- The members that had lost their power voted 2.4 to 4.1 s after their start. Member 30, which was 6.5 million entries behind, voted after 11 s and had the whole log after 85 s.
- The slowest mirror of 7 million entries took 177 s, and the slowest shard 111 s, each on one core.
- The network does not explain the long waits. An ICMP echo took 1.6 ms more than its least at the median and 29 at the p99 before the faults, and 3 and 81 ms in the storm. The slowest of 81,000 in the periods that I compared took 316 ms more.
- The lab's own delay had a p99 of 264 ms on the worst load machine, and was under 3 ms on average in the slowest 1% of each period.

[Where the time went](where-the-time-goes.md#the-incident-on-500-machines) has the phases.

## After the work on light clients

The questions were the same, and [also asked of a site's return](speed-at-full-size.md#questions). **The pool again refused more than 500 machines,** so the layout was the one above.
The rehearsal on 101 machines ran `d277d1c5`, and the large run `068d6cdb`. The latter had a [handover from an unresponsive leader](responsive-relays.md) that was taken out afterwards. It caused no view change in this run.

A first attempt at the large run was void, because its start reached the machines after the setup time. In the second, each external fault took 4 to 8 s to reach all machines.
The leader's site was read from `bulwark_leader` at 15 s: it was `east` in the rehearsal, and `north` in the large run. The report confirms that both partitions replaced the leader.

Every call was checked against a log of 8.1 million entries in both runs. None was wrong, and none failed on the side with a quorum, of 940,584 and 948,884. Each view change replaced a leader that was cut off, had lost its power, or lied.
These are the requests and redemptions of the large run by their scheduled time, without those at `north`. The last column is the longest wait of the [run above](#500-machines), which had other machines.

| Seconds | Event | p50 | p99 | Longest wait | Before |
|---|---|---|---|---|---|
| 30 to 50 | 2,000 a second | 69 | 100 | 266 | 390 |
| 50 to 60 | The leader's site is cut off at 54 s | 79 | 452 | 636 | 1,265 |
| 88 to 90 | It is back | 295 | 766 | 1,051 | 8,619 |
| 92 to 95 | | 92 | 264 | 350 | |
| 110 to 120 | The next leader's site loses its power at 118 s | 72 | 340 | 595 | 1,278 |
| 130 to 150 | It is back | 85 | 127 | 346 | 659 |
| 150 to 210 | Member 30 catches up | 67 | 98 | 836 | 910 |
| 210 to 225 | Ten members lie | 211 | 788 | **1,954** | 17,392 |
| 225 to 240 | Ten principals flood too | 462 | **1,749** | **4,498**, and 7,147 at `north` | A call failed after 30 s |
| 240 to 250 | The ten also equivocate | 584 | **1,692** | **5,952** | |

- **Neither failover is a storm.** Submissions a request rose to 1.3, and connections from 1,100 a second, mostly of auditors, to 1,850. The rehearsal's longest wait was 456 ms.
- **A site's return costs the others about 4 s of longer waits.** Its clients still open 22,000 connections in 3 s. Calls that `north` made in the first 2 s after it waited up to 2.1 s, behind the site's own 34 s of calls; nothing tests that bound.
- **Beside liars and floods, 3.1% of the calls missed P7's 1.2 s.** The rehearsal's longest wait there was 3.4 s. The slowest 1% of requests spent 2.0 of their 2.4 s before the cut, and another member than the first answered 93% of them.
  A typical block then took 270 ms, and a typical request 530. That fits the known limit that a withheld call waits two or three times for the council's delay, whose expected failure is `TestWithheldCallsMeetBoundAtAnyDelayOfTheCouncil`. It does not explain 7 s, and those few calls were not traced.
- The largest member had 941 MiB resident, which is near its bound of 1 GiB.
- The members that had lost their power voted 2.2 to 3.8 s after their start. Member 30 voted after 12 s, and had the whole log after 86 s. None of 14,382 audit commands failed on the side with a quorum.

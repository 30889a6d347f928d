# Liveness after outages and under overload

## Problem

Safety held in every run, but some waits were far longer than their faults: 27 s around a 10 s outage in the independent check, 10 s in an
overload, and 5.6 s with three view changes on 1,000 machines. Correct leaders were replaced under a backlog.

Unless noted, figures are single runs on five 8-core member machines and two load machines, with the national round trips on a tunnelled network,
at 2,000 requests/s. All predate proposals through relays. Steps are cumulative:

| Step | Changes |
|---|---|
| A | Admission, omission and timed requests (causes 1, 5, 6 and 7) |
| B | No timing without a quorum, expiring delays, tolerance while blocks are full (causes 2 and 4), and a congested budget of at least 128 instead of 512 |
| C | The complaint about an expired proposal (cause 3) |
| D | That complaint after at most 100 ms; a principal that gets its share is not timed; the busiest principal does not count against the others |

| Longest wait | Before | A | B | C | D |
|---|---|---|---|---|---|
| First round of the independent check: 11 paused for 10 s, ten Byzantine | 20.1 s | 12.0 s | | 12.1 s | |
| 10 s pause of 11 members: p99 of the worst second | 11.7 s | 10.7 s | 11.5 s | 11.0 s | 11.1 s |
| 10 s power loss | 14.4 s | 13.1 s | 13.4 s | 12.6 s | 12.6 s |
| Overload at 60,000/s | 11.9 s | 5.5 s | 5.3 s | | 3.7 s |
| Ten mute leaders | 4.1 s | | 3.6 s | | |

What remains above 10 s is the restart (0.7 s) and the backlog of 20,000 requests, which drains at about 15,000/s, the capacity of those machines.
The client sends its newest calls first, so the oldest wait for the end of the drain.

## Causes

1. **A correct leader dropped timed requests.** In a stall each member collected 64 timed requests from each peer and resent them every
   100 ms. The leader charged a token for each copy before it looked for duplicates, and its burst was a quarter of one such set. After the stall it
   dropped the requests on which it was being timed. Copies are now free, a member has 8 broadcasts outstanding, and resends back off.
   `TestBacklogOfAStallDrainsUnderOneLeader` shows two view changes with the old code and one with the new.
2. **A mute leader inherited the timeouts of a backlog.** Measured delays expired only when the member voted again. The needless view change
   of cause 1 led to a mute leader, which then had 4.0 s instead of 0.25 s. They now expire on a timer.
3. **Proposals expire in an outage.** A member votes only for a block within 3 s of its clock, and a leader may not replace its proposal. So
   after a longer outage the view is dead, whoever leads. Members now complain about that directly.
4. **A congested network looked like a bad leader.** On 1,000 machines, members that heard as few as 7 peers still timed the new leader.
   No leader is now timed while a quorum's heartbeats are late, and the API paces TLS handshakes. The first has a simulator test that fails without it.
   The gain of pacing was not measured, and a handshake storm was not reproduced here.
5. **Admission took requests that the leader would not serve for many seconds.** Congestion was measured on principals with nothing else waiting,
   which round-robin always serves soon, so it was seldom detected. A busy principal could hold 512 requests at each member and got one per rotation:
   by estimate 20 a second at three times capacity. Congestion is now any request's wait, a principal may hold only as much as remains free,
   and a turn grows with the principal's backlog.
6. **The limit of a principal was tied to blocks.** It was at most 256 a block, and applied on an idle council and to the backlog of an outage. It is now a rate
   that rises with the number of waiting principals and with spare capacity, and is off for 2 s after an outage. In the simulator one principal gets over 9,000 of
   10,000 offered a second, against 4,050.
7. **Padding hid omission.** A full block excused everything. But round-robin is checkable: if others had 20 turns, so had every principal with a
   backlog. That needs the normal class to be offered half of each block, since a member cannot tell which entries were timed. In the simulator a padding leader
   was replaced 1.3 s after it began to omit, or 3.1 s with the council at capacity; before, not within 6 s.
8. **A client's failover delayed a quarter of a second of requests.** Each call waited for its own hedge timer. At 400/s that is 0.4% of a 10 s window for each failover, so the p99 of
   the member flood depended on how many clients had picked a flooder: on one busy machine 161 ms in a run with no such episode, and 275 ms in one with three. The first late call now hedges the others.
   In the client's test, calls over 125 ms fell from 71 to 12. The machine was too busy to measure the gain in the flood.
9. **A client kept a preferred member that censored one principal.** Each answer for another principal cleared the suspicion, so the victim paid a hedge delay for ever.
   The client now counts calls that needed a hedge while later ones did not. On one machine with ten censoring followers, p99 stayed at 173 to 328 ms before,
   and is 170 ms for one second and then 74 ms (one run each).

## Wrong guesses

- After step A the leader was still replaced 0.7 s after a power loss, for overdue timed requests. I blamed the queue of full blocks and added 500 ms of
  tolerance. Step B was no better, and after the pause it was worse. The block times showed that nothing had been committed at all, which was cause 3. Until then the complaints that
  piled up during an outage had hidden it, by forcing a view change at once. The tolerance stayed, for real overloads.
- Client back-off was the first suspect for the long waits. Once the members were fixed, blocks were full from the first commit to the end of the drain.
- A stall was first defined as a second without a commit. A slow, overloaded council has such gaps, and each one switched admission control off. It is now the loss of a quorum.
- Congestion was first any 200 ms wait at a commit. After a partition the lost leader's last block commits late, so members shed requests just before the view change,
  and in 4 of 16 runs some waited 0.6 to 1.4 s. That looked like lost forwards; the client's attempts showed the refusals. A block must now have arrived well after the request,
  and 12 of 12 runs stayed under 0.55 s.
- Timing a flooder's backlog like any other request looked simpler. But its hedges reach every member, and 31 members can then broadcast at their full budget.
- A congested budget of at least 512 protects bursts, but 31 members then hold over a second of requests.

## Not built

- **A client that gives up on an overload.** Only f + 1 refusals could be believed, which means 11 submissions for each refused request, when the council
  can least afford them. The caller's deadline does that job.
- **A leader that serves in arrival order.** It bounds every admitted request's wait without longer turns, but ten Byzantine members could queue seconds of requests ahead of everyone.
- **A shorter timeout for a new leader's first proposal.** By estimate it would save a second of the 3.6 s of ten mute leaders, at the cost of the slack that large runs need.

## Costs and what is left

- Under one principal's flood, the others' p99 was 181 and 187 ms against the old code's 137 and 150 ms, alternating. The flooder gets about 15% more entries. Measuring the
  usual latency only without a flood did not help (180 and 230 ms), and the cause is not known. On one busy machine the two were level: 170 and 167 ms.
- In the overload the council ordered about 10,500 entries a second at step D, against 12,300 before. The flood's generator did not finish in that run, so the offered load may differ.
- On one idle machine the member flood still misses its target in some runs: 192 ms against a limit of 150, and 102 to 136 ms in four shorter runs. A flooder's forwards pass between
  the leader's 100 ms pauses, so its clients see no clean stall, and each loses 110 to 140 requests to hedges. Pauses of 400 ms were meant to make that stall clean. They gave 114 to 244 ms in seven runs, and were not kept.
  Hedging all of a preferred member's calls at the first late one, stall or not, was worse: p99 184, 255, 145, 125 and 243 ms against 128, 154, 185, 121 and 128, alternating, over 8 s with 6 s of flood.
  Without the client's return to its own site it was 134, 197, 237, 142 and 111, so that is not the cause. A flooder passes enough forwards for its client to stay for seconds.
- On one machine the overload's longest wait was 4.0 s in one run and 7.9 s in another.
- Ten flooding members cause no view change on real machines, but p99 is 450 to 500 ms. On the two machines examined, the tunnel process, shared with two flooders, used 80% of a core.
- Every run of the pause had a stall of about 0.5 s, 5 to 7 s after its end. Blocks continued, but with few requests, so the load machine is suspected. It was not traced.

## Review of relayed proposals and preverification

A model read that code, and found no safety error and four of liveness. The random sweep now has blocks that are large enough for both, and a leader that misroutes them.

| Finding | Fix | Test |
|---|---|---|
| Relays that delay a proposal and two QCs, each just inside the relay timeout, had a correct leader replaced | Drop the relay at half of the overdue limit | `TestSlowRelaysCauseNoViewChange` |
| The leader's direct copy displaced an equal relayed block during its verification, so a member that was behind did the work twice | Displace only different entries | Gone with the relayed blocks |
| A past leader could add blocks for its old view. They used the one preverifier, and could pass for an expired proposal of its successor. | Take entries only from the current view, and skip a replaced leader's queue | `TestFormerLeaderCannotSupplyCuts`, for the first part |
| Invalid blocks counted toward the processing delay, and so lengthened their leader's timeouts | Count a block once it has executed | none |

## Two faults that the lab's targets and the independent check found later

**A late commit hid a silent leader.** One partition of the leader's site cost 1.7 s. A member does not complain about a silent leader if it saw a commit well after
the last heartbeat, since then only its link is down. But the lost leader's last block can commit that late by itself, once relays time out and votes are resent.
The rule now uses the block's arrival. `TestLateCommitDoesNotHideSilentLeader` fails without that.

**New leaders drowned in their backlog.** After a 10 s outage, 13 views in a row timed out, seven of them under correct leaders. Each sent up to 5,120 entries to 30 members
before its first commit, against a timeout measured while idle. A view now has one block in flight until it commits. In five repeats of that outage there were at most 4 view changes each, against 15.

## The slow tail of the simulator's recovery times

The slowest recovery of a healed quorum in 100,800 seeds was 6 simulated seconds at `1f25ce3` and 22 at `1db08f7`. The summary did not name the seed; it does now.

**That seed was not found.** 16,592 of the seeds were rerun: about 5,900 in order, and others selected by their enabled faults. Four took over 3 s, and the slowest 3.46 s.
Their traces suggested a *dense mix*: 4 members, and only `split_locks`, `slow_disk` and `selective_loss`, one every 250 ms (two edited lines in `runFaultPhase`).
It gives recoveries of 10 to over 30 s at both commits. In 1,000 seeds, `1f25ce3` had 7 over 3 s and one `no progress`, and the code of `1db08f7` had 8 and one.
So the defects are older than the rise, and 6 and 22 are probably two maxima of one heavy tail.

| # | Cause | Example, before the fix | Fix | Test |
|---|---|---|---|---|
| 1 | A proposal that expired, or came from a wrong clock, before its view's first commit. Only views that had committed were checked for expiry, so the view had its backed-off timeout, or the 2 s after a restart. | Seed 781: 2.2 s. Seed 33319: 3.5 s. | A member that refuses a proposal for its time uses the base timeout | `TestExpiredFirstProposalSkipsBackoff`, `TestExpiredProposalSkipsStartupGrace` |
| 2 | At most f members of a bare quorum complained or had left the view. The others could form no QC, but waited as in cause 1. | Seeds 197 and 300: 2.0 and 2.2 s | A member uses the base timeout when the live members that do not complain are fewer than a quorum | `TestRestartedMembersJoinComplaintOfBareQuorum` |
| 3 | A member's last processing delay never expired while it signed nothing, as in such a view. The view timeout multiplies it by 5, and the backoff by up to 16. | Dense seed 718: 8 × (100 + 5 × 671 ms) = 27.6 s | It expires after 1.35 s, which exceeds an idle council's gap between votes | `TestSlowWriteBeforeOutageLeavesBaseTimeouts` |
| 4 | A member less than 128 blocks behind caught up one epoch per 200 ms | 7.3 s for 40 key rotations in a scenario, and now 0.6 s | Bulk catch-up when f + 1 peers are 3 or more epochs ahead | `TestMemberManyEpochsBehindUsesBulkCatchUp` |

Each test fails when its fix alone is reverted. No voting rule and no base timeout changed.

| Simulated seconds, before → after (`9d2035c`) | p50 | p99 | Maximum | Runs over 2 s |
|---|---|---|---|---|
| Seeds 0 to 3,999 | 0.05 → 0.05 | 1.98 → 1.12 | 2.26 → 2.22 | 38 → 8 |
| Fresh seeds 200,000 to 201,999 | 0.05 → 0.05 | 2.02 → 1.17 | 2.24 → 2.34 | 25 → 5 |
| Dense mix, seeds 0 to 2,999 | 0.12 → 0.11 | 1.99 → 0.76 | over 30 (twice) → 1.74 | 29 → 0 |

Any change alters a seed's whole schedule, so those runs are not paired. With the fixes enabled only from the healing, the 9 slowest of the first 1,000 dense seeds fell from between 2.6 and over 30 s
to at most 0.63 s. Of the 17 default seeds over 2.3 s, 14 fell below 1 s. The other three wait by design:

- Seed 22895, 2.3 s: the whole quorum restarted without its leader, which gets 2 s to start. A shorter period would cost a view change in ordinary starts.
- Seed 7761, 2.5 s: a Byzantine leader at the maximum backoff. It cannot be told from the slow network for which the backoff exists.
- Seed 62879, 2.1 s: consecutive Byzantine leaders.

Wrong guesses and rejected options:

- The first suspect was `083f400`, which restarts the timers after an outage and added the delay of cause 3. Its parent had 6 of 1,000 dense seeds over 3 s, up to 28.6 s, because delays then expired only on a vote.
- Seeds with frequent key rotations (1,000) and 31-member seeds with scripted Byzantine members (457) had nothing over 2.9 s.
- Complaining about any first proposal older than 3 s is simpler, but a council whose votes take that long could then never commit. Not built.
- Resetting the backoff after an outage misses the views that block without one. Not built.

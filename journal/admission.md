# Admission control and floods

All runs: 31 members, 2,000 requests/s, `examples/national-wan.json`, `TestTargets` on one otherwise idle 32-core AMD EPYC VM, one run
a figure unless noted. The members used about 20 of its cores at that time with no fault, so every extra request showed in the latency.

## Problem

The first fault runs kept every promise and missed three targets.

| Scenario | Target | First run |
|---|---|---|
| Ten mute leaders | longest wait 5 s | 7.9 s |
| One principal sends 20,000/s | others' p99 at most 2 x 88 ms | 796 ms |
| Ten members flood | p99 at most 2 x 103 ms | 10.7 s, 6 view changes |
| Leader delays proposals by 100 ms (second run) | p99 200 ms after the first 2 s | 200.5 ms; replaced only after 7 s |

## Causes

**Congestion was measured on the oldest request.** The leader serves principals in turn, so the oldest request is always the flooder's, or
part of a view change's backlog. Either made the member congested, and the share of 128 / (principals + 1) is 0 above 127 principals: everyone was
shed. The client retried shed calls at a tenth of its success rate, so a second of shedding became waits of many seconds. The ten view
changes themselves took only 3.6 s.

**Fairness is not isolation.** Round-robin gave the flooder all spare capacity, 128 entries a block. That is fair, and it saturates
every member's CPU, so all latencies rose.

**A flooding peer was read at full speed.** In the profile of honest followers, 25% of the CPU verified forwarded requests that only a leader
needs, all replays. A penalized peer was ignored only after its frames had been decrypted and decoded.

**Timed broadcasts sampled the wrong request.** With 10 a second, the oldest late request got the token. Under a leader that delays
everything by a constant, that request is the next to be proposed, so it was seldom overdue.

## Changes

The first five were measured together, because time on an idle machine was short. Their separate gains are not known.

1. Congestion counts only *head* requests, those of a principal with nothing else waiting, and only until they are proposed. It takes four, so one
   censored principal is not congestion. The first 2 s of a view are exempt. The shared budget is the member's completions in the last
   200 ms instead of 128.
2. A principal gets 4,000 entries/s. The limit follows from block timestamps, so every member can see who is at it, holds only 64 of
   that principal's requests, and does not time the leader on them.
3. Followers drop forwards unverified, and read 2 MiB/s from each other. A penalized peer is not read for 1 s.
4. Every second timed broadcast is of a recent request.
5. A new view gets 100 ms + 5d instead of 200 ms + 5d. Without a floor of 200 ms, a simulator test showed new leaders re-proposing large blocks
   too often at d near 0, so the floor stayed.
6. A penalized or throttled peer is passed over as relay and next leader for 5 s.

| Scenario | Before | After 1 to 5, with the client's faster retries |
|---|---|---|
| Ten mute leaders, longest wait | 7.9 s | 3.8 s, 4.1 s (two runs) |
| Ten members flood, p99 | 10.7 s | 375 ms |
| One principal floods, p99 | 796 ms | 374 ms |
| Leader 100 ms slow, p99 after 2 s | 200.5 ms | 84 ms |

Change 6 came from a run on five machines, in which latency grew through the flood to seconds and four view changes followed. With ten members
ignored, the quorum needs all 21 others. A flooder still looked alive, so members chose it as relay; its QCs waited behind its own flood; and each
relay timeout stalled everyone, which made honest relays look late too. On the shared development machine, p99 in the last 3 s of the flood fell
from 450-1,280 ms to 120-180 ms. On the idle machine, with change 6, the flood in its own process and other work on CPU use, the member
flood's p99 was 147 ms and the principal flood's 100 ms, against 76 ms (one run each).

## Wrong guesses

- The 374 ms left in the principal flood was blamed on the throttle switching on and off. It was the lab's own garbage collector
  ([lab.md](lab.md)).
- A fixed limit of entries per block looked simpler than a rate. But blocks get longer near capacity, where the busiest honest principal sends
  2,700/s, so no one number fits both.
- Passing unneeded forwards on unverified would have moved their verification to the consensus goroutine whenever the member complained.

## Costs

- One principal could not exceed 4,000 requests/s, even on an idle council.
- In the 60,000/s overload, the ordinary load's longest wait rose from 2.3 s to 10 s.
- A flooder is also a client's member, and the leader ignores its forwards. Each client that picks one pays a hedge delay for a few hundred
  milliseconds of requests. Those requests set the p99 of the member flood.

Changes 1 and 2 were later replaced. [liveness.md](liveness.md) has the reasons.

# Slow leaders

## Problem

With [a machine for each member](machine-for-each-member.md), load replaced correct leaders because "a certified manifest is in no cut". These questions needed such machines, since one machine has no queue between a member and the network:

1. In a wrong view change, where do the 250 ms go: the leader's inbound queue, its event loop, its outbound queue, a relay, or the follower?
2. Do the fixes that the simulator suggests end those view changes?
3. How long does each stage of a failover take?

## Where the time went

A temporary build recorded every frame, long turn and CPU sample, and wrote the 2 s around each complaint. It ran `steady-light --redeem 0.9` on 31 members of 2 cores and ten load machines.
These are the worst intervals of 100 ms before four wrong view changes of `985428ab`.

| Stage | Delay above the usual |
|---|---|
| From a follower's send to the leader's read | A median of 200 to 420 ms |
| One turn of the leader's consensus goroutine | 100 to 330 ms, with nothing sent |
| From the leader's send to a follower's read | A median of 2 to 110 ms |
| Between two followers | A median of 2 to 18 ms |
| A WAL write | At most 45 ms, and usually under 5 |

So only the leader was slow, and no measurement of a quorum could show that. Its machine had no idle time, and a fifth of its CPU was stolen. Three things made it slower than its followers:

- **It was its site's relay.** In the simulator that was 6,400 of its 10,800 frames a second.
- **Each reaction to a late leader gave it more work.** It answered every reminder with all cuts in flight, and its traffic reached 155 MB/s. It asked all 30 followers for each QC that was still in its own inbound queue, up to 9,000 times a second.
  The origins kept forwarding requests that they also put in batches.
- **Its turns waited behind the API.** Clients and devices caused over four fifths of its TCP segments. Go puts a preempted goroutine at the end of one queue, behind the work of every connection.

The simulator lacked a queue for a whole machine. With one, a single stall of 100 ms raised the leader's traffic from 7 to 57 MB/s, and it was replaced a second later. `TestLeaderOnASlowInterfaceRecoversFromAStall` repeats that.

## Changes

The simulator's figures are single runs of 31 members at 2,000 requests a second. Each row includes those above it.

| Change | Result |
|---|---|
| A reminder gets each cut once | That stall raises the traffic to 12 MB/s, and the leader stays. An interface of 120 µs a frame still replaces it. |
| The leader uses a relay, reminders carry each commit QC once, and a late leader gets no inline requests | The leader handles 4,300 frames a second, and stays at 160 µs a frame. At 200 µs, which is above its load, it is replaced. |
| All of those, on real machines | 1 and 1 wrong view changes in 15 s, against 7 and 9 in alternating runs |
| No requests for the QCs of more than f origins | 1 and 1 |
| The API yields after 16 reads | 0 and 1, alternating with the row above. The median of the first 3 s was 390 to 440 ms against 520 to 640, and later 370 to 540 against 380 to 460. |

In an execution trace with all of these, the longest turns took 50 to 130 ms, of which half was the wait after a preemption.

**Forwards ahead of the QCs.** In the simulator, a step from 300 to 20,000 requests a second by light clients still replaced the leader of seven slow members. Until the blocks showed the overload, each origin sent it
hundreds of small forwards, and its first QC waited 250 to 650 ms behind them. An origin now sends 500 a second after a burst of 20. Over the first 1.5 s of eight seeds, that took the view changes from 8 to 0, and the certificates
a second from between 1,085 and 1,429 to between 1,640 and 2,946. The next option had not helped there.

**Not taken: one block in each turn.** A turn builds every block that it can, which delays the next cut. Building one did not prevent that view change, and three simulated overloads then just missed their limits on recovery and throughput.

**A credit for the leader's own machine.** A rehearsal on 101 machines still replaced two correct leaders in 260 s. In both seconds the hypervisor took 2.1 to 2.8 of the leader's 4 cores, and its cuts were up to 200 ms apart.
A deadline that simply follows the leader's own round trips would give ten Byzantine leaders the whole extension each, and one that stays a p99 of over 500 ms.
So it applies only to a leader that has led for 2 s, adds at most T / 2, and comes back at a hundredth of the time. The fourth release had a similar rule.

**Still open.** On simulated hosts that are 2.5 times slower, ten principals with large requests can still replace a correct leader. It is a flooded origin too, its turns take 60 to 200 ms, and it falls 8 to 12 blocks behind its followers.
`TestFindingsOfTheSearchMeetTheirBounds` has that strategy.

**A side effect.** Faster repair of cuts let `cuts-far-beyond-the-window.json` keep its leader, with a wait of 1.46 s. The timer had run for each cut beyond the window, and blocks that committed in time kept restarting it.
It now runs until no cut is beyond the window, and that wait is 0.61 s, against 0.86 s before.

## A leader that is always nearly late

Replacing such a leader needs f + 1 honest members that see it late. They can rely only on their own manifests, since a Byzantine origin can make a correct leader 170 ms late, and five gateways may use only five origins.
So the waits were shortened instead. These are p99s in ms of seven simulated members, under a leader that drops inline requests and delays manifests. The bound is 450.

| Delay; other attack | No inline requests while the leader is late | Also a hold-down | Also cuts passed on by the peer that repaired one |
|---|---|---|---|
| 100 ms; no cuts to f members | 408 | 397 | 334 |
| 150 ms | 379 | 365 | 355 |
| 150 ms; no cuts to f members. This was 499 to 528. | 452 | 431, and 470 in the test | 362 |
| 200 ms | 394 | 415 | 404 |
| 200 ms; no cuts to f members | Replaced | Replaced | 417 |
| 200 ms for 400 of every 600 ms | 448 | 411 | 419 |

## The stages of a failover

These are single runs of `leader-site-frozen` on the same machines, in ms. The floor has round trips of at most 40 ms and no CPU time.

| Stage | `985428ab` | Floor |
|---|---|---|
| From the leader's last message to the eleventh complaint | 250 | 100, the interval of heartbeats |
| To the 21st view change | 43 | 30 |
| To the new view and the first cut at the 21st member | 39 | 36 |
| To the first commit there | 80 | 45 |
| The longest wait of a client | 491 | About 260 |

The timeout of a leader's silence includes three times what the peak delay exceeds 40 ms by, in case the leader's machine is the slowest. No slow machine silences a whole site, so that case now omits the term.

These are the longest waits in ms of three alternating runs with 31 members on one machine of 32 cores, at `--time-factor 0.5`. The commits also differ in the client and the shares. The host withheld 7 to 169 core-seconds from a run.

| Scenario | `2b3af8ae` | `264c9538` | Target |
|---|---|---|---|
| `leader-site-frozen` | 394, 353, 373 | 382, 308, 356 | 350 |
| `leader-site-frozen-light` | 1,432, 406, 515 | 6,850, 362, 352 | 350 |
| `leader-site-frozen-peak` | 710, 659, 1,597 | 552, 507, 500 | 600 |

No call failed, and each run had one view change. The run with 6,850 ms was slow from its start, before the fault, with a median of 1.5 s. It was not traced.

**Not taken: forwarding the oldest requests to a new leader,** instead of those that were still inline. The simulator's longest waits were 323 and 318 ms against 326 and 317, and with light clients 326 and 324 against 364 and 321.

Ten mute leaders take 3.03 s in the simulator, of which 2.5 s is ten times T. Nothing was changed for them.

In the run on 500 machines, no correct leader was replaced. The new leader made its first cut about 300 ms after the old one's last, and the first commit came 310 to 400 ms later.
That block had 524 entries, and the next ones followed within 150 ms. So with redemptions the first block is as long a stage as the detection. The longest wait was 1.27 s, and the rest of that is not traced.

## The commit timeout

A view without commits had lasted until its next cut was 3 s old. It now ends after 850 ms, T and four times the peak delay, as in the fourth release.

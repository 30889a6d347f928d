# Vote routing

**Problem.** All-to-all voting sends 1,860 messages a block. A message costs about 100 µs of CPU time across its two ends,
mostly in system calls and wake-ups, so routing cost more than signatures.

31 members at 2,000/s on an otherwise idle 32-vCPU machine; three rounds, 5 s a run (10 s for the default):

| Routing | WAN p99, ms | Cores | Between sites, MB/s | No WAN p99, ms | Cores |
|---|---|---|---|---|---|
| Relays (default) | 84, 77, 77 | 18.4 | 22 | 36, 37, 36 | 9.9 |
| All-to-all | 91, 95, 94 | 24.8 | 40 | 35, 35, 35 | 14.8 |
| Leader as collector | 104, 103, 103 | 13.2 | 24 | the same as the default | |

The leader as collector is cheapest, but adds two WAN delays. Without a WAN it costs nothing, so a council whose quorum is within 3 ms uses one
relay: 11.3 and 11.6 cores against 11.8 and 13.0 with five (two runs on a busy machine). The test is the quorum-th smallest round trip
and not each peer's own, because a peer can fake a short one to attract distant members.

## How the relays differ from the first plan

The first plan had members send votes to their own relay, which bundles them for the other relays. I dropped the bundling: each member sends its vote to
all five relays. That is 248 WAN messages a block instead of 44. But a bundle needs a timer for stragglers and adds a hop, and a lying relay can then
silence its whole site's votes. Now it can only withhold QCs from its own site.

Nobody appoints relays. A member that has no relay receives all votes, and so can serve as one. The fallback and the election are therefore one mechanism,
and its worst case is all-to-all.

I considered auditing a relay by receiving votes directly now and then, and comparing arrival times. The relay sees that request in the heartbeats and can
behave for just that long. So there is only the timeout, and a relay that stays inside it goes unnoticed.

## Proposals through the relays

The leader sent 30 copies of each block, 36 Mbit/s to each site at 2,000/s, and the 100 Mbit/s target was missed on real machines. I had put
relaying off because a member that gets neither proposal nor QC has no vote to time its relay by.

| Who detects a withheld proposal | Verdict |
|---|---|
| The member, from the leader's heartbeats | Up to 100 ms later than a timer would. |
| The member, from a small signed notice that the leader sends to everyone | Keeps all 30 messages, which cost more than their bytes. |
| The leader, which receives every vote anyway | Chosen. No new message, and a member that withholds its vote gains only a direct copy. |

The direct copy still names its receiver as relayed. That tells the member to drop the relay for QCs too, so a relay that withholds both costs
one timeout and not two.

The first draft let a Byzantine leader silence honest relays. A relay forwards before it can check the entries against the header, and the receivers
penalized it for the mismatch, which stops them reading its complaints. A mismatch now only ends the use of that relay. A review by a model found a second problem:
five relays that each stayed just inside the timeout added up to a complaint against a correct leader ([admission.md](admission.md)).

On the emulated WAN, two runs each beside other jobs, traffic between sites fell from 22.0 to 8.8 MB/s, and p99 stayed the same: 75.6 and 76.4 ms
direct, 75.5 and 75.9 relayed. The hop inside the site costs what the leader's 20 fewer writes save. A block under 1 KiB goes directly,
since a lone request has nothing to save.

On real machines at 100 Mbit/s, p99 was 149, 98 and 96 ms relayed against 104, 99 and 100 direct, alternating; the 149 was the first run on cold machines. So the cap was
not what had missed that target, and the gain is bandwidth to spare, not latency. `experiments/direct-proposals.patch` is the other design.

## Verifying votes early

A relay verified all 21 votes when the last arrived, 0.5 ms in each phase. Votes arrive site by site, so it now verifies a batch whenever the unverified
votes are as many as the missing ones and at least four: at 11, 16 and 20. In the same runs p99 went from 79.0 and 76.8 ms to 75.6 and 76.4, and
p50 from 54.2 and 53.7 to 52.5 and 54.4. That is about the expected 1 ms, and within the noise.

Forwarding a QC before verifying it would save the same time. But one bad vote would then cost every member of the site a failed batch.

## A well-placed leader

`east` has a worst floor of 48.5 ms and every other site 53.5 or 54.5, so placement is worth 6 ms on this network. I did not make it automatic.
Only the far sites gain, so members that judge by their own round trips never reach a quorum for the move. If each reports its longest round trip
instead, a Byzantine member can claim a short one, or shorten its echoes, and so become leader whenever it likes. The order stays a function of the
member IDs, and the deployment guide says how to assign them.

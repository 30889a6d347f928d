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

## The first release: no bundles

The first plan had members send votes to their own relay, which bundles them for the other relays. I dropped the bundling: each member sends its vote to
all five relays. That is 248 WAN messages a block instead of 44. But a bundle needs a timer for stragglers and adds a hop, and a lying relay can then
silence its whole site's votes. Without bundles it can only withhold QCs from its own site. [Bundles](#bundles-after-all) came later.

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

## Bundles after all

**Problem.** With a vote to each relay a block took about 380 messages, and each relay read 6,000 a second on the critical path.

31 members at 2,000/s on the emulated national WAN, with the leader at `central`, on an otherwise idle 32-vCPU AMD EPYC machine. One build with
switches, 6 s a run, alternating. Latencies are of the worst site, and "prepare" is the members' mean time from a block to its prepare QC.

| Votes | Commit QCs | p50, ms | p99, ms | Prepare, ms | Cores |
|---|---|---|---|---|---|
| To every relay (`experiments/direct-votes.patch`) | all | 71.9, 70.9, 71.0 | 96.2, 79.6, 79.9 | 16.1, 15.6, 15.5 | 19.1, 18.1, 17.6 |
| Bundled within 2 ms, and direct from critical sites | all | 71.8, 71.6, 71.2 | 81.6, 81.8, 80.4 | 15.7, 15.6, 15.5 | 17.2, 17.1, 16.5 |
| The same | deferred | 71.6, 71.1, 71.6 | 82.1, 80.4, 81.1 | 15.7, 15.4, 15.5 | 16.3, 15.5, 15.9 |
| The same within 1 ms (**chosen**) | deferred | 72.0, 70.6 | 81.9, 79.3 | 15.6, 15.5 | 16.3, 15.9 |
| Bundled only (`experiments/bundles-only.patch`) | deferred | 74.1, 74.1 | 83.5, 82.7 | 16.9, 16.8 | 14.3, 14.5 |

I expected a bundle to cost the 0.25 ms of its hop. It costs 1.3 to 1.6 ms in each phase: it waits for the slowest of six fsyncs where the quorum needs the second
fastest, and it adds a wake-up and a verification. Bundles alone save 2.8 cores for 3 ms. But only the one or two sites whose votes complete a relay's quorum are
in a hurry, so each relay measures which those are and asks them for direct copies. That gives back the 3 ms and keeps 1.3 cores. The wait is the number that
matters, so I chose it. The copies are in addition to the bundle, so a stale or false request can lose no vote. In the simulator, 90 votes and 70 bundles
a block cross between sites, against 248 votes.

Sending half a bundle early was tried only on a host too busy to rank it, and the direct copies made it unnecessary.

**A relay that withholds its site's votes** is invisible to that site, which still gets QCs. Only the members that lack a quorum notice, and they cannot tell
which relay is at fault. So a member whose QC is late gives up all bundles for a hold-down, and relays and the leader now time their own QCs too.
In the simulator, four relays that withhold or forge cost one wait under 150 ms and no view change.

**A relay verifies before it bundles.** Otherwise one forged vote of a user would get an honest relay ignored everywhere. It needs those votes for its own QC anyway.
A receiver verifies only as many as its quorum lacks. The leader verifies all prepare votes, since a relay could otherwise claim votes for members that it left without the proposal.

**Evidence.** The relay sees its users' votes first-hand. Elsewhere the detector gets the bundled votes that were verified, and those that disagree with
the proposal. The rest would have used up an honest relay's budget for other signers' statements ten times over.

Three scenario tests had passed by the phase of their timers, and failed once the heartbeats moved. Each showed a wrong rule: overdue time added up during the
start-up grace; a slow disk lost its standing after a few fast writes; and a member that committed after a stall stopped resending the vote that its peers still lacked.

## A well-placed leader

`east` has a worst floor of 48.5 ms and every other site 53.5 or 54.5, so placement is worth 6 ms on this network. I did not make it automatic.
Only the far sites gain, so members that judge by their own round trips never reach a quorum for the move. If each reports its longest round trip
instead, a Byzantine member can claim a short one, or shorten its echoes, and so become leader whenever it likes. The order stays a function of the
member IDs, and the deployment guide says how to assign them.

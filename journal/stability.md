# Stable under load, and then a bounded wait

## Problem

`27bbcc9` gave every slow request to every member and demanded two thirds of the measured capacity from the leader. So a busy leader looked Byzantine, and
suspicion made it busier. On five machines, ten principals with small requests replaced 23 correct leaders, and 94% of the other requests failed.
[pacemaker.md](pacemaker.md) has that design. [docs/protocol.md](../docs/protocol.md#stability-and-the-bound-on-a-requests-wait) has the rules that replace it.

The starting point was a design of seven rules: windows, progress that restarts a timer, a limit on overtaking, broadcast last, shedding by principal, a shorter silence
timeout, and a memory of who is over its share. A prototype of those on `27bbcc9` cost two view changes in the small flood on our machines, with a p99 of 3.7 s.

## What the machines showed

Every version ran in `scripts/battery`, with a log line of the pool's state every 100 ms from each member. The simulator passed nearly all of the versions that collapsed,
even with its model of shared hosts. The machines were slow: `27bbcc9` certified 6,000 to 13,000 a second in an overload, and other tenants took up to 29% of their CPU time.

Two facts explain nearly every failure.

- **The leader is the first to be short of CPU.** Seven members share its eight cores. At the start of a flood its turns took 40 to 170 ms, and it saw commit latencies
  of 250 ms where the other sites saw 60. For half a second it ordered about 4,000 units a second, which is what a Byzantine leader that serves only samples looks like.
- **Rebroadcasts sustain that.** Each costs every member a signature, seven of them on the leader's machine, and sends the leader thirty copies. About 2,000 a second were enough.

So the work was to remove, one by one, each path by which a slow correct leader causes many rebroadcasts. `colluders-small` is the hardest scenario.
The table gives the view changes of each run, and the others' p99 in the runs that had none. Each row adds to those above it. The hosts changed speed between rows, so only the failures are firm.

| Version | View changes | p99, ms | What the log showed next |
|---|---|---|---|
| The seven rules, with a rebroadcast window that opens when a sample is proposed | 12, 12 | | A probe that was proposed opened the window at every member: 4,096 timed requests, and 127,000 copies for each new leader. |
| The members share one window; a self-clocked forward window; blocks of 20 ms | 2, 1 | | A draining backlog counted as saturation, which gave the floods all spare capacity and refused honest requests. |
| Limited spare cost; the quota rounded to whole requests | 1 | | Requests of 73 units needed two for a quota of 75, which used up the leader's whole margin. `colluders-28k` went from 12 view changes to none. |
| A busy council gets the extension; lazy verification; no relay is dropped when busy | 11, 1 | | Floods fell just short of their quota, and were rebroadcast. |
| A flood that is being served in part waits 2T | 1, 0 | 408 | The API's refusal lasted 20 ms, less than the gap between two batches, so it saved no signature. |
| Refusal for 200 ms; forwards in batches | 2, 1, 1 | | Once a flood was timed it never counted as served again. |
| Demand, measured without the leader; a third of the quota when starved | 11, 1, 1, and 1, 2, 0 | 357 | One sample for each overtaken backlog, every 110 ms, is 2,800 a second. Samples overtake other requests, so it fed itself. |
| One such sample in 2 s for a flood | 0, 0, 0, 1 | 282 to 310 | The start of a flood, before anyone is known to be over its share |
| 2T before the window is used for a principal that is being served | 0, 0, 0, 0 | 208 to 406 | The simulator: a padding leader held the busiest principal to 100 a second. |
| That leniency only beside more than three unserved floods; a flood ends when its share has paid (from a model's review) | 1 in all six | | The second change hid the floods: a member that sheds one sees little more of it than its share. |
| A flood lasts 2 s again, but one burst is none; the leader's claim; short queues first; starvation lasts 2 s | 0 in four, and 1 in two | 328 to 457 | Both failures were on one leader's machine, which stalled for 100 to 200 ms at a time. |

## The final runs

[performance-machines.md](../docs/performance-machines.md) has one run of each scenario on each of three sets of machines. The versions just before it, in `colluders-small`:

| Version | Runs | With a view change | Others with a p99 over 500 ms |
|---|---|---|---|
| The last row above, and with the later moves between packages | 9 | 1 | 0 |
| A flood is a second ahead of its share; the leader's claim adds no overdue time | 3 | 1 | 0 |
| With `early-rebroadcast.patch`, in four variants | 12 | 2 | 5 |
| Without the two rows above, but with the reserve for principals within their shares | 3 | 0 | 0 |

The final code ran some scenarios twice. These runs are not in that page's table:

| Scenario | Final code, with view changes | `27bbcc9`, alternating with it |
|---|---|---|
| `colluders-small`, p99 | 237, 1,214, 220; none | 83 to 99% failed; 23 each |
| `colluders-4k`, p99 | 152, 1,661, 169; none | 631, 204, 172; one in the first |
| `steady`, p99 | 121, 285, 534; one in the third | |
| `steady-light`, p99, third set | 732; one | |
| `frozen-site-light`, longest, third set | 2,296; two. Two void runs had three and four. | |

The third set of machines grew worse during these runs, and for some minutes replaced a leader in `steady` too. So the table does not show whether the second row's changes cost anything.
In each long tail that was logged, members had declared congestion and refused honest requests, which the client then retried at a twentieth of its rate.

`ten-mute-colluders` took 5.8 s to over 10 s in 15 runs. The first guess was that floods fill the admission budget during the stall, and a reserve for principals within
their shares changed nothing by itself. The log showed 1,700 to 2,100 honest requests that expired one second after commits resumed, since a backlog of 4 s needs longer to drain.
With as long again to drain, four of six runs stayed within 5.2 s. In the other two a correct leader was replaced as well. The reserve stays, since the floods did fill the budget, but it is not measured by itself.

`ten-mute` is about 0.3 s slower than at `27bbcc9`. The likely cause, not confirmed, is that slow machines use the 500 ms of extension.
The frozen site misses 350 ms because the new leader's first commit takes about 140 ms on these machines.

The final code also ran 25,440 safety seeds without a violation.

## Open violations

A model that wrote none of the rules attacked them in the simulator, and found four ways to replace a correct leader and three ways past a bound. `review_*_test.go` has its tests.
A search of 4.4 core-hours then gave 27 findings in 8,500 runs. Two were handovers by a leader that only seemed slow under load, which a busy council now suppresses.
`experiments/open-violations.patch` holds what still fails:

| Test or strategy | Cause |
|---|---|
| `TestReviewLeaderCannotThrottleTheRebroadcastWindow/no_claim`: waits grow without a bound | A padding leader serves only timed requests, and each of those makes its principal's others wait 2T. `early-rebroadcast.patch` cuts the wait to 0.8 s, but gave the tails above. P8 comes first, so it is not applied. |
| `TestReviewOverloadBesideAFlood/costly` | Floods leave the others less than 12Q, so about 1,000 requests are timed. Three of 40 such runs lose a leader, and which ones changes with any edit. |
| `successor-without-extension`, `successor-beside-a-flood` | Two Byzantine leaders use up the extension, and their correct successor has T for the backlog. An extension for each leader would break the bound for ten. |
| `busy-council-over-one-leader-bound`: 1.66 s | By arithmetic, the extension is used twice. Not traced. |
| `flood-at-the-leaders-api`, `costly-padding-silences-the-leader` | The leader alone is short of CPU, on hosts of half the speed. |
| `restart-beside-large-requests` | A bare quorum includes a member that has just restarted. `27bbcc9` fails it too. |
| `slow-recovery-after-costly-padding`: 3.4 s | Not traced. Byzantine members send costly requests straight to the leader's queue, past the windows. |

`test/overload` puts ten members on two CPUs. With four or eight copies at once on one machine it lost its leader in one of eight runs. It also failed alone, in a series of three runs,
when members found the leader silent. So CI fails at times, for a real violation of P8. Waiting 0.5 s after a busy
period before a handover did not help: two of four runs failed, one for a silent leader and one for a handover.

The client's slow retries after a refusal turn a short congestion into waits of seconds. That looks like the best next change, since it would also let `early-rebroadcast.patch` be tried again.

## Decisions

**Evidence of a flood must not depend on the leader.** "The principal gets its quota" is the natural excuse, and it fails exactly when it is needed. A member therefore also counts the distinct
signed requests that it has seen. Rebroadcasts add to that count, so they limit themselves.

**Queues are measured in a time that does not stretch.** With 31 members on 8 cores, T grew to 1.1 s, and every limit in multiples of T grew with it. At five times the capacity,
52% of the committed requests reached a waiting client and recovery took 6.5 s. With 250 ms as the unit that became 60% and 4 s, and with the overload meter 73% and 3 s, in one run each.

**A principal's window grows with its own service.** When it grew with the member's, the busiest principals left seconds of expired requests at the leader. The shared part is for a lone burst: in the
simulator 50 requests of 8 KB took 234 ms with 128 units, 206 to 235 with 256 and 196 with 384, against 195 for `27bbcc9`.

**Blocks are small.** A first block of 1,024 took 280 to 330 ms from its proposal to its commit, and a new leader has 290.

**The leader may claim to be slow.** Nobody can check that, so the credit is 125 ms in 12 s, which cannot move a p99. It is not measured by itself.

## Not built, or not kept

| Idea | Why not |
|---|---|
| A rebroadcast window that only follows delay, with no rate demanded | A Byzantine leader stays just inside the delay and serves only samples. A correct one hovers at the threshold of blame. Reasoning only. |
| Peers send the leader keys instead of thirty copies | It needs a fetch with timeouts. Delaying the copies of large requests, and all copies when busy, was enough. |
| The leader drops requests that have waited for long | Members would refuse them first, and the leader would then work only on refused ones. Reasoning only. |
| Twice the spare time | No faster recovery in the simulator, and one flood raised the others' wait from under 100 ms to 201. |
| No pacing of votes | Pacing was not the limit in any log. |
| d measured on a fixed task | Not tried. d still follows the peak delay, less what a block can cause. |

## Wrong guesses

- That a chain of samples would die out because each is the oldest. With three copies and lazy verification, requests pass each other all the time.
- That the leader was slow from its own work. Its consensus goroutine used a quarter of a core, and waited for one the rest of the time.
- That the new rules would be smaller. `mempool` grew by a third. Each of the five progress counters answers a run that failed, which is the kind of growth that the seven rules were meant to end.
  Fair queueing that members check exactly is still the way to a smaller rule.

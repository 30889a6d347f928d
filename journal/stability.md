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

## The runs of `1e81fd8`

In `colluders-small` that commit had p99s of 224 and 806 ms, and one run with a view change and 1.7% of failures. `ten-mute` took 4.1 to 4.2 s, `censor` 500 ms and
`frozen-site` 430 ms. The versions just before it, in `colluders-small`:

| Version | Runs | With a view change | Others with a p99 over 500 ms |
|---|---|---|---|
| The last row above, and with the later moves between packages | 9 | 1 | 0 |
| A flood is a second ahead of its share; the leader's claim adds no overdue time | 3 | 1 | 0 |
| With a wait of 2T only for a principal ahead of its share, in four variants | 12 | 2 | 5 |
| Without the two rows above, but with the reserve for principals within their shares | 3 | 0 | 0 |

It ran some scenarios twice:

| Scenario | `1e81fd8`, with view changes | `27bbcc9`, alternating with it |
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

That commit also ran 25,440 safety seeds without a violation.

## The tail, and a second review

`1e81fd8` no longer collapsed, but lost a leader in about one flood of six, and `test/overload` failed 5 of 20 runs. Each row below is one cause and its rule.

| Seen | Cause | Rule |
|---|---|---|
| `test/overload`: "leader is unreachable" | The start of a load delayed one heartbeat by more than the margin of 10 ms. | Silence counts only while a request is timed, and a block counts as a heartbeat. Failures fell to 1 of 30, and to 0 of 58 with the rows below. |
| Turns of 100 ms and more at the start of a flood | Six goroutines that verified peers' inputs took the consensus goroutine's core. | Two verify them. |
| A view change in a flood's first second | Floods used the rebroadcast window. | A flood has at most 1.5Q timed, and the leader serves principals by cost. That also closed the unbounded wait under a padding leader. |
| Waits of seconds after 200 ms of congestion | The client retried refused calls at a twentieth of its rate. | [client-retries.md](client-retries.md) |

A second model that wrote none of the rules then attacked them in the simulator. It found eleven faults, which `review_*_test.go` reproduces. Ten are fixed.

| Attack | Result | Rule |
|---|---|---|
| One colluder's later requests use its share before a delayed copy arrives (two forms) | A correct leader replaced once a second, at any load | Members model the leader's share exactly. |
| The leader reconnects every 60 ms | An urgent request censored without a bound | Overtaking counts from the first transmission to that leader. |
| Requests of 50 units, with the quota rounded down in every period; one ID from a clock 4 s ahead | 3.4 s and 4.3 s | The deficit is carried. |
| Colluders' old requests hold a member's one sample; ten leaders that serve only samples | 2.6 s and 5.6 s | Each principal gets a turn in the window. |
| A busy member limited every principal to one timed quota | 2.15 s within the share | Only a flood is limited. |
| One batch every 380 ms counted as saturation | 3.3 s | Progress buys only the time that it is worth. |
| A correct successor had no extension, but copies still waited 110 ms | It was replaced. | Copies wait only while an extension is left, and a leader regains it by serving what it inherited. |

So a first review that found seven faults did not predict the second. The rules have not been reviewed a third time.

### Removing one rule at a time

Each variant ran two or three times on five machines. The hosts differ more than most variants do.

| Removed | Result | Decision |
|---|---|---|
| Forwards in batches | No change | Deleted |
| The wait of 2T for a flood that is being served | No change on steady hosts. On a slow set, `colluders-small` then had a p99 of 1,109 ms. | Deleted, and restored |
| The reserve for principals within their shares | No change | Kept: without it floods can fill the admission budget in a stall. |
| Short queues first | `colluders-small` 848 ms against 355, but `ten-mute` 3,822 against 4,099 | Skipped only when the council is saturated |

Giving no spare capacity while the leader is slow gained nothing either.

### The threshold of an overload

A member that finds an overload rebroadcasts only one sample. If it finds it late, its rebroadcasts keep a slow leader below saturation, which is the other
evidence of an overload. If it finds it early, a stall at a high but feasible rate drains slowly. These are simulator runs of eight seeds, or five where marked.

| Overload from | `five_times`: mean goodput | Frozen site at 8,000/s: longest wait |
|---|---|---|
| 22 quotas | 2,880 | 0.73 to 1.05 s, in five |
| **24 quotas** | 2,857 | 0.72 to 0.77 s |
| 25 quotas | 2,833 | 0.73 to 0.79 s |
| 27 quotas | 2,750 | under 1 s, in five |
| 27, and for one T more after saturation | 2,808 | 1.0 to 1.05 s |
| 27, or busy and congested | 2,946 | 0.73 to 0.78 s |

The last row is the best, and is wrong: a Byzantine leader can cause congestion, and `TestReviewLeaderCannotThrottleTheRebroadcastWindow` fails.
The value 24 was chosen on these same seeds. `five_times` requires 2,700, which the default seed meets and two of the eight do not. `27bbcc9` had a mean of 3,000 in three seeds.

## The final runs

[performance-machines.md](../docs/performance-machines.md) has three runs of each scenario, alternating with `27bbcc9`. With a threshold of 22 or 27 quotas, three more
runs of the four floods and of ten other scenarios had no view change without a fault. Six scenarios also alternated with `1e81fd8`:

| Scenario | Measure | Final code | `1e81fd8` |
|---|---|---|---|
| `overload` | certified a second | 13,060, 14,867, 12,795 | 10,961, 13,934, 10,968 |
| `censor` | longest | 555, 480, 473 | 471, 484, 500 |
| `slow` | longest | 543, 417, 537 | 482, 438, 491 |
| `bursts` | longest | 756, 559, 575 | 622, 535, 613 |
| `frozen-site-light` | longest | 490, 453, 429 | 645, 434, 456 |
| `frozen-site-peak` | longest | 1,313, 1,044, 1,664 | 1,189, 946, 1,133 |
| | six more pairs | 1,374, 1,032, 833, 1,013, 1,006, 962 | 1,355, 1,349, 889, 875, 1,172, 972 |

The first three pairs at the peak looked like a regression. The next six did not, and neither the earlier client nor a threshold of 27 differed from the final code beyond the noise.
The means of all nine are 1,138 and 1,098 ms, and the medians 1,032 and 1,133. In the page's run with 16% of failures, one machine lost 32% of its CPU time to other tenants.
Its slow recovery in `overload` was not traced.

## Open violations

The first and the fourth row are [fixed](bugs/consensus/forwards-delay-votes-at-leader.md). The strategies of the others of the first five pass on the [present request path](request-path.md), in `TestKnownStrategiesMeetTheirBounds`.

| Case | Cause |
|---|---|
| `flood-at-the-leaders-api` | The leader alone is short of CPU, on hosts of half the speed. No other member can see why. |
| `slow-relays-beside-a-costly-flood` | Each Byzantine relay stays within its timeout, and the delays add up. |
| `principal-above-its-share` | The leader owes it only the share. |
| `TestReviewOverloadBesideAFlood/urgent`, with `-stress-seed` 7, 18, 19 and 20 of 20 seeds | The default seed passes. Two failures of earlier versions were traced. In one the rebroadcast window grew until the leader was at its deadline. In the other only seven samples were timed, but a leader on a slow host fell just below saturation, which ended their credit. |
| Recovery in 3.0 to 3.2 s, in the search and in one of 24 seeds of `TestReviewOverloadBesideAFlood/costly` | Not traced |
| `TestTargets` on the final code: 13 of 47 scenarios fail, without `no-fault` | None loses a request. `leader-slow` settles at 229 to 264 ms in all three forms. With gateways: `ten-leaders-mute` 3.7 s, `ten-members-lie` a p99 of 516 ms, `ten-principals-flood` a wait of 1,045 ms. With light clients: `leader-mute` 777 ms, `ten-leaders-mute` **5.5 s**, `ten-leaders-censor` 4.2 s, `ten-members-lie` **4.2 s**, and p99s of 617 and 283 ms for `ten-principals-flood` and `unauthenticated-connections`. The bold ones exceed P7's bounds. Not traced, and the attacks were not run on earlier code. |
| `TestTargets`, `ten-members-flood` | The p99 is 0.5 to 0.7 s, against 2 to 5 s before the client's changes. One run beside a build had waits of 15 s, and passed only because its baseline was as slow. That did not recur. The client scores all 31 members under one mutex at each wake, which is a suspect. |

### The search of the final code

35 searches made 124,608 runs in 50.9 core-hours, and shrank 150 strategies that fail. Many are variants of one another. `experiments/search-findings.jsonl` has them all.
The earlier searches of 4 to 10 core-hours had suggested only a few classes.

| Finding | Count | Worst | What the strategies have in common |
|---|---|---|---|
| Attackers replace a correct leader | 46 | | Most of those that were read follow Byzantine leaders with a flood of costly requests. |
| Load replaces a correct leader | 36 | | 34 have hosts that need 1.6 to 2.5 times the CPU time. |
| Latency is not normal 3 s after a load | 25 | 1.11 of the bound | |
| One Byzantine leader exceeds 1.2 s | 19 | no certificate after 3.7 s | Ten have a principal above its share, which the bounds exclude. |
| Consecutive ones exceed their bound | 14 | 1.27 of it | |
| A leader that stays exceeds 1 s | 10 | 2.4 s | Seven have a principal above its share. |

Three findings of the version just before were traced.

- A plain overload on slow hosts. The windows hide the demand, since a member sees only its own submissions and what is proposed or rebroadcast. So no member finds the overload,
  and their rebroadcasts keep the leader below saturation. Evidence of demand that does not pass through the leader, and that ten members cannot fake, is the missing rule.
- Rejoins seal one epoch after another while an honest member of a bare quorum restarts, and the timers run on.
- A handover passes through the view of a correct member for 10 ms. That costs nothing, so the search's check is too strict there.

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
- That a rule which changes nothing on steady hosts is useless. The wait of 2T only matters on slow ones.
- That the new rules would be smaller. `mempool` grew from 1,377 lines to about 1,950, while `pacemaker` shrank from 1,065 to about 745. Each of the five progress counters answers a run that failed, which is the kind of growth that the seven rules were meant to end.
  Fair queueing that members check exactly is still the way to a smaller rule.

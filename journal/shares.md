# Floods on the new request path

## Problem

The [first build](request-path.md) waited 3 to 4.7 s in `censor-colluders`, against 1.8 s for the earlier design, and its origins had eight rules that had grown by patching. The guess was that they throttled busy honest principals.

That guess was mostly wrong. Light principals waited nearly as long as the busiest three (medians of 630 and 763 ms in the first second). The floods kept the machine saturated, at 10 to 20 blocks a second with a full window.
That raised d, and so the time until the censor was replaced. A flood over 31 origins starts with 31 windows, and the origins needed seconds to halve them.

## Options for the origins

The figures are p99 waits in ms, from the simulator's `TestStabilityUnderColluders` (`small` and `small_on_slow_hosts`; the limit is 500). Each is one run.

| Rule | p99 | Why it was left |
|---|---|---|
| A window for each principal, halved every 200 ms | 576 (`small`) | See above |
| A fixed budget of 4,000 units a second for the ten busiest, and windows that shrink with each commit | 593, 518 | It does nothing on machines that commit less than that. Without a signal of congestion it would also deny a lone principal the spare capacity. |
| A budget that follows the measured capacity, with the same windows | 423, 542 | A window's rate depends on the round trip, so it took 1.5 s to converge. |
| **The same budget, and a token bucket at each origin** with its part of the share | 387, 487 | Chosen. The parts add up to the share after one step, however many origins there are. |
| Also smaller blocks for floods, 176 units instead of 288, and fewer blocks in flight | 289, 384 | Chosen |

Two options were left by argument. An allowance in the builder that follows the blocks' times lets a leader starve busy principals, because it sets those times. A penalty for principals that keep sending after a refusal traps an honest one that was throttled once.

The estimate of the capacity took four attempts. `TestFloodingPrincipalIsLimitedAndDelaysNobody` needs 2,500 to 4,200 entries a second on members that can commit 7,000.

| Estimate | Entries a second |
|---|---|
| A moving average of the committed rate | 1,050 to 2,471, since it lags when the congestion is found early |
| The highest of the rates during each slow block | 5,487 to 7,007, since short samples are noisy |
| **A moving average of those rates**, each over at least 100 ms, and at least two thirds of its peak | Within the limits |

An empty token bucket at the start, and a batch only every 400 ms, trapped the busiest honest principal once a catch-up had throttled it: each refusal extended the throttle. That took the p99 of `small_on_slow_hosts` to 564 ms.
The bucket now starts full, and only a principal that empties it waits for those batches. [A backlog could still trap it](bugs/api/throttle-starves-backlog.md).

A least share of 350 units a second with a tolerance of 70 units throttled the busiest honest principal at 2,300 requests a second, and `TestProgressSmallFlood` refused up to 224 honest requests. They are now 375 and 150, and the tolerance includes what the origin holds.

## What failed in the builder

- **Verifying every new batch ahead** put up to 2,048 signatures before each block at the start of a flood. One principal's flood then delayed others by 261 ms, against a limit of 100. `Forecast` verifies about one block.
- **An excess that vanishes at ten principals with a backlog starved honest fleets.** With `--redeem 0.9`, 2% of the requests cost 37 to 73 units. On a host that lost 3.6 cores, 2,028 of 23,892 calls failed, probably because ten of them waited at once.
  The limit now counts what those principals really got.
- Ranking the excess by the total before the next input, by the total after it, or halfway gave a p99 of 2.2 s, 1.5 s and 0.7 to 2.2 s in `TestReviewOverloadBesideAFlood`. The first lets costly floods keep out a busy principal, and the second lets small floods keep out a fleet.
- Half of the light principals' charges is too little for the others, which are 45% of an honest load with fleets: at 5,000 requests a second with redemptions, 7 to 9% of the calls timed out. In a large block they now get nearly as much as the light ones.
- A stop for any request that three blocks had passed over left a busy principal 16 units a round trip. It now takes more than 8 such units.

Skipping the batches that a block's ancestors have ordered took `Select` from 7.1% to 3.7% of the members' CPU time in `censor-colluders`.

The simulator's limits for the start of a flood leave little margin, and the last constants were chosen with them: over these changes `small_on_slow_hosts` ranged from 384 to 572 ms.

## The leader's bandwidth

With a machine for each member, inline requests made the leader send 69 MB/s at 6,000 requests a second, and 68 MB/s in an incident with redemptions. A limit of 3,600 units a second sent the whole incident through batches,
and its p99 on one machine rose to 223 to 250 ms. Large cuts now go through the relays, and the limit is 9,000. The busiest member then sends 6.7 MB/s at 2,000 requests a second instead of 16.5, and 16 MB/s in the incident, whose p99 was 168 ms in one run.

## Reminders

With a machine for each member, correct leaders were replaced with the cause "a certified manifest is in no cut". Once the leader was 60 ms late, inline requests expired, so 31 origins sent 620 manifests a second.
All 30 followers then verified and forwarded every QC, which made the leader later still. Forwarding only what a cut had left out was not enough: `overload-light` still had 2 to 5 view changes in each of six runs.
A reminder now lists the entries, the leader asks for what it lacks, and the council sends at most 250 manifests a second.

## Results

These are runs of `bulwark-lab scenario run NAME` with 31 members on one machine of 32 cores, before the change to the reminders and the last tuning of the shares. They leave out the runs in which the host withheld over 10 core-seconds; `censor-colluders` had 3.1 s in one of those, before the smaller blocks.

| `censor-colluders` | Longest wait | Median | Median of the last second |
|---|---|---|---|
| The earlier design | 0.9 s; 1.4 to 1.8 s in another sitting | 145 ms | 126 ms |
| The first build | 2.0 s; 3.0 to 4.7 s in that sitting | 383 ms | 267 ms |
| Shares | 1.8 s | 264 ms | 190 ms |
| Also the smaller blocks, `Forecast` and relayed cuts | 1.3, 1.6 s | 176, 175 ms | 106, 109 ms |

The target of 1.2 s is missed. The longest waits are in the flood's first second, before the shares have drained what the origins admitted. `relays-colluders` still has waits of 4 to 5 s on that machine, which its flooding members saturate.
The members that entered bulk catch-up there, and answered `NOT_READY`, were the attackers, whose own flood starves them.

## Slow blocks

### Problem

On [101 machines](machine-for-each-member.md#101-machines), the busiest honest principal had 36% of the long waits beside ten liars and ten floods. On a 32-core machine that lost a third of its CPU time,
`ten-principals-flood --redeem 0.9` made it wait 21 s at 9 to 13 blocks a second, and the next three principals followed in the order of their rates.

The simulator showed the same with seven members, of which two withhold their votes, when the others pause at random for up to 200 or 400 ms or are 3.5 to 5.5 times slower. It had five causes.

| Cause | The rule now |
|---|---|
| Beside ten floods a block gave a principal about 18 units, however long it took. The busiest sends 260 requests a second, so it needed 14 blocks a second. | A backlog gets 375 units for each second since the parent, up to 64. |
| Fleets are 2% of that load, but cost 37 to 73 units against an estimate of about 13. They took 2,200 units a second of the same excess, and put the busiest principal at 560, above its share. | From rules version 5 a small fleet request costs its estimate. |
| An origin held only 800 ms of a throttled principal's share, which is less than the share if commits take longer. | One that does not use up its share also has the time of a slow commit. |
| One full block limited every origin to what it had completed in 400 ms, and with redemptions a pause of 250 ms fills one. Any backlog beside that load also counted as an overload in the load reports. | It takes four full blocks in a row, or a backlog at 7,200 units a second. |
| The client's window held as many calls as had succeeded in 500 ms, which shrinks once a call takes longer. Its last-in-first-out queue then kept the others until the flood ended. | The window [covers the council's delay](load-reports.md). |

The last one was the largest, and is the likely cause of the waits of 6 to 8 s in `withhold-slow-colluders`, for which I had suspected the shares and the reminders. The two commits were not compared again.

### Options

The cells are the longest waits of the busiest principal in ms, each from one simulated run of 5 s beside ten floods of 2,000 requests a second. Runs that differ in one rule vary by about 30%.
"Redemptions" adds 1,800 requests a second, of which 40 are costly. All rows but the first have the client's lower limit disabled, to show the members' part.

| Rules | 5.5 times slower | Pauses of 400 ms | Redemptions, pauses of 200 ms | Redemptions, 3.5 times slower | The same pauses, with fleets at their old cost |
|---|---|---|---|---|---|
| Before | 5,687 | 2,602 | 5,460 | 4,610 | 5,992 |
| Without the client's limit | 3,044 | 1,218 | 2,075 | 4,610 | 4,910 |
| Also four full blocks, and no report for a backlog | 2,834 | 1,395 | 932 | 1,697 | 4,529 |
| Also a time-based charge | 3,651 | 1,383 | 943 | 1,301 | 4,004 |
| **Also the time of a slow commit at the origin** | 1,999 | 1,042 | 1,185 | 1,163 | 3,971 |
| Instead of the last two, an excess of 1.5 times what all others got | 3,928 | 1,186 | 1,242 | 1,386 | 1,237 |

The last option needs no time, but also gives floods more in fast blocks. With the longer hold it took the p99 of `small_on_slow_hosts` from 430 to 527 ms, against a limit of 500.
The time-based charge changes nothing above 23 blocks a second, and in these runs its gain by itself is within the noise. It only adds to the 16 units, so a leader that sets false times takes nothing away.
Giving the longer hold to every throttled principal took `28k_on_slow_links` to 501 ms, so floods that use up their share do not get it.

The cost is that ten floods now get 3,750 units a second even from members that are too slow for it. Max-min fairness cannot give them less than the busiest honest principal.

### Real processes

These are alternating runs of 31 members on 32 cores, in ms, of `28e94b99` and of the code with these changes. That also has the changes made meanwhile to the client, the leader and redemptions.
The host withheld up to 1.2 cores during the floods of the earlier code, and 2.2 to 3.6 in the third run of the later.

| Scenario | Measure | Before | After |
|---|---|---|---|
| `ten-principals-flood --redeem 0.9` | p50 | 285, 286, 268 | 297, 285, 504 |
| | p99 of the worst site | 6,291, 7,906, 7,521 | 498, 478, 1,028 |
| | Longest wait | 8,174, 10,405, 10,498 | 583, 642, 1,328 |
| `withhold-slow-colluders` | p50 | 268, 224, 248 | 309, 306, 367 |
| | Longest wait | 1,322, 1,277, 994 | 1,023, 1,564, 1,478 |
| `censor-colluders` | Longest wait | Not run | 1,026, 1,111, 1,856 |

The busiest principal no longer starves. `withhold-slow-colluders` has gained nothing on this machine, and its median is a quarter higher, probably because the floods get their least share of a saturated machine.

On 500 machines, the liars and the flood together still caused a p50 of 2.6 s and a p99 of 17.5 s. Three honest members with 0.5 to 1.3 stolen cores were the last to vote for 184 of 258 blocks.
The council made about 8 blocks a second, which is too little for the incident and the floods' least shares together, and the busiest principal then waited 10 s.

### Recovery

Three expected failures missed the recovery bound of 3 s by a few percent. The figure is the time of the last slow call, divided by that bound, over six seeds.

| Load | Before | Change | After |
|---|---|---|---|
| Costly padding | 0.47 to 1.08 | The client sends no waiting call within 500 ms of its deadline. Until then, it had fed the members its oldest calls up to their timeout, which is also 3 s. | 0.61 to 0.84 |
| Five times the capacity | 0.68 to 0.99 | The same. The changes for slow blocks had already ended the failures, in 32 seeds. | 0.54 to 0.81 |

Twelve costly floods still fail, at 1.12 to 1.24. Their retries last until the timeout, and a block takes one of their requests.

| Change, not taken | Twelve costly floods | Why it was left |
|---|---|---|
| An action may exceed what remains of the excess, so a block takes two. | 0.98 to 1.08 | Ten costly floods then double their work too. `restart-beside-costly-timed-requests` waited 1.43 s, against 1.2. |
| Also, a backlog in timely blocks starts the shares at the committed rate, instead of 53% of it. | 0.89 to 1.00 in 16 seeds | The same. [The patch](../experiments/costly-backlog.patch) has both. |
| Both, but two actions only while more than ten principals wait | 0.86 to 1.06 in 16 seeds | It still fails at a quarter of the seeds. |
| Two actions, and such a backlog starts no shares | 1.01 to 1.04 | It still fails. |
| The client retries no refused call within 500 ms of its deadline. | 1.02 to 1.10 in 16 seeds | The origins still hold 800 ms of each principal's share. |

Ten floods are within the promise and twelve are not, so the ten decided.

### Flooding members

A flooding member costs in three ways. Only the first has changed.

1. **Its penalty saved nothing.** The limits on its frames and on replies refilled during the second in which it was ignored. Each honest follower sent 6 to 8 MB/s of replies, against 0.2 without the attack.
   Penalties now double up to 8 s. In the next run on 101 machines, the median member sent 8 to 19 MB/s in the first 8 s, half of it clients' copies, and then 2 to 6.
   A member that sends only valid messages keeps its limits, which allow 10 MB/s of replies. Lower ones would let Byzantine origins stall the members from which they keep their batches.
2. **A quorum needs all 21 others.** In that run, two honest members had 2.1 of their 4 cores stolen. They were the last to vote for 155 of 220 blocks, often 400 to 1,100 ms after the cut, against a median of about 110.
   The council then made 7 blocks a second, and did not keep up. Reading the liars' votes would not help, since those wait behind their flood, and an attacker can withhold them anyway.
3. **Clients copy the calls that it withholds,** and every member receives and parses each copy.

A member that has flooded stays ignored because its connection still holds thousands of forged frames, each of which costs it a penalty. I had suspected held statements.
That is harmless: none of its votes is read, so an equivocation has no effect to prove, and a restart gives it a new connection.

### Urgent requests

In a simulated overload by gateways, urgent requests waited up to 0.9 s on members that are twice slower, and 2.6 s on members that are five times slower. They have the first turn in a block, but wait for the API port
and for the eight full blocks ahead. With a thousand light clients at seven such members, they waited 6 s or failed. Fewer blocks in flight would need a longer interval between cuts, for which the leader's deadline has no room. That is still open: `TestUrgentRequestsMeetTheirBoundInAnOverloadOfSlowMembers` is an expected failure.

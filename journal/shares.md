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
The bucket now starts full, and only a principal that empties it waits for those batches.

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

# A timeout for copies that no other member can extend

Status: in the product. [docs/failover.md](../docs/failover.md#the-bound) has the rules.

## Problem

Beside ten liars and ten floods, 3% of light clients' calls waited over 1.2 s on 500 machines, and some for 7 s. The aim was one invariant: a call that is late by one timeout has reached f + 1 members, whatever any member reports or refuses.

I traced the slow calls of one run each of `withhold-slow-colluders-light` and `lie-colluders-light` on 51 machines, with `--redeem 0.9`. Their longest waits were 1.80 and 1.17 s.
Nearly every slow call spent its time before an honest member had it. The first copies left after 0.85 to 1.15 s, although other calls took 260 to 330 ms, and the second round left 350 to 430 ms later.

| Cause | Evidence | Record |
|---|---|---|
| Members reported an overload, so clients added twice their latency. | The times fit that formula and no other. The runs do not log the flag, so this is inferred. | [light-rate-counts-debts](bugs/api/light-rate-counts-debts.md) |
| A withheld call waited for the council's delay once for each round. | The traces, and the expected failure | [withheld-call-waits-for-several-delays](bugs/api/withheld-call-waits-for-several-delays.md) |
| One refusal made a principal's calls retries, whose turns the liars took. | 4.5 s in `BenchmarkBattery/withhold-colluders-6000/light`. It probably explains the 7 s too. | [liars-take-the-turns-of-retries](bugs/api/liars-take-the-turns-of-retries.md) |

## Options

| Option | Result |
|---|---|
| Copy every call to the pool after 200 ms, and back off only for each call | Not built. By arithmetic, it is 11 submissions for each call of any stall, slow council or overload, against the 1.15 to 1.3 that the client's tests allow. Parking saves the ordering, but not the messages, the signature or the ten further certificates. |
| Ask each member by digest whether it holds the request in a batch | Not built. It has the same messages, and needs a change of the API. A faulty origin can show a request and then drop it. |
| A timeout from the client's own latency | Not built. Members that answer just before the timeout would raise it without a bound. |
| A timeout of 600 ms, or less if the member's report and the client's own latency both show that a later copy would miss the bound | Chosen. On an honest council with a delay of up to 500 ms it sends no copy. |

**The invariant that holds is weaker in one respect.** A member that itself reports a stall or an overload stops its own timer. So a liar that claims an overload is left out, and the call has then reached fewer than f + 1 members, but every honest one of the pool.
An honest member reports an overload only beyond the load that the bounds assume, or while a quorum is short of CPU. That is why the light rate had to be right.

## Rules that were deleted

- A refused call was a retry at every member once it was 1 s old.
- All late calls of a principal were retries for 10 s at a member that had refused one. A backoff for each member and principal replaces that.
- Any sending of a call, also a repetition at a liar, postponed its retry at every other member by 1 s.
- The second round had a deadline of its own, which applied only at delays under 450 ms.
- An urgent request had a separate path in an overload. It now has a shorter timeout that an overload does not stop.

The retries' windows and trials stay, for the backlog of a real overload or outage. One retry for each member at least gave [12 submissions a request](load-reports.md#what-went-wrong-on-the-way) when it was tried. Their turns now end 2.5 s after a member's overload.

## Parking

A member parks a copy if a block that it has built, and not yet committed, holds the request. That reuses the state of an input whose block is built, so a lost block releases the copy by the existing rule.
A copy whose request is only in another origin's batch is not parked. A Byzantine origin could show the batch and withdraw it, which would add a timer of its own to the bound.

## What failed

| First version | Failure | Change |
|---|---|---|
| The turns of a retry end 2.5 s after the call's first retry, and count from its last sending. | Repetitions at liars kept a call from ever having a first retry. One call of 23,700 had no answer in 5 s. | Only a retry postpones a retry. |
| The same, counted also during an outage | 4.75 submissions a call after a long outage, against a limit of 4 | They count from the member's recovery and the call's replay: 3.48, against 3.44 before. |
| A refusal by an overloaded member starts no backoff. | The calls from the end of an overload were copied, and new ones waited 540 ms against a limit of 500. | Every refusal does: 440 to 480 ms in 8 runs, and 466 in one before. |
| A copy at its timeout needs a slot of the window, which starts at 64. | A gateway with 760 calls a second reached an honest member after 1.46 s. | 512 further slots: 0.62 s. |
| Those slots are 2,048, and unconditional. | 8.0 submissions a call in a long outage, against limits of 2.5 and 4, and a slower recovery from five times the capacity. | They need a recent success, and no recent overload or refusal. |
| The timeout follows the report alone, and runs on a council that is short of CPU. | A storm of copies; see below. | It also needs the client's own latency, and members report that shortage as an overload. |

## On 51 machines

Each figure is one run with `--redeem 0.9`, during the floods. Other tenants took up to 2.7 of a member's 4 cores in all but the first runs, so only the rows of one series are comparable.

| Scenario | Series | Build | p50, ms | Worst site's p99, ms | Longest wait, ms | Submissions a request |
|---|---|---|---|---|---|---|
| `withhold-slow-colluders-light` | 1 | Before | 326 | 1,250 | 1,801 | 2.86 |
| | 2 | First version | 126 | 644 | 1,160 | 2.80 |
| | 4 | A shortage of CPU is an overload | 123 | 816 | 1,012 | 2.83 |
| `lie-colluders-light` | 3 | Before | 736; 297 | 2,031; 1,080 | 5,876; 1,539 | 1.58; 1.34 |
| | 3 | First version | 683; 560 | **5,272; 3,051** | 6,566; 5,059 | 2.93; 2.42 |
| | 4 | Before | 330; 306 | 1,306; 1,124 | 1,889; 1,502 | 1.34; 1.30 |
| | 4 | The timeout also needs the client's latency | 553 | **2,047** | 4,180 | 1.85 |
| | 4 | That, and a shortage of CPU is an overload | 267; 274 | 1,014; 834 | 1,529; 1,502 | 1.18; 1.28 |
| | 4 | No timeout, but the other changes | 271 | 908 | 1,402 | 1.44 |

**The first version was a regression on members that are short of CPU.** Ten liars make the quorum wait for the slowest honest member, and d rose to 60 to 270 ms. Origins then limit their batches, the copies at the timeout filled those limits, and more calls timed out.
The busiest four principals had 60% of the waits over 1.5 s. The false report of an overload had hidden this, by keeping the copies back. My first guess, the load machines' own CPU, held for only two of twenty.

The product reports that shortage only from a delay of 500 ms. Without that condition the clients' batching raised a p99 in `TestStabilityUnderColluders` from 313 to 556 ms.
**On such hosts the bound of 1.2 s is still missed, and the timeout gains nothing there.**
The better rows of `withhold-slow-colluders-light` show no gain either: the slow leader was replaced in both, and stayed in the run before.

## The final runs

Each scenario ran three times on `8ae9d136`, which includes the condition of 500 ms, and on other machines three times on `90739cd4`, which the [manual](../docs/performance-machines.md#scenarios) reports.
The two sets did not alternate, so they do not show what the changes between them gained. They have the clients' records, but no traces of the members.

| Longest wait, ms | `8ae9d136` | `90739cd4` |
|---|---|---|
| `ten-members-lie-light` | 729, 541, 758 | 417, 362, 332 |
| `lie-colluders-light` | 1,550, 1,613, 1,395 | 1,059, 1,025, 990 |
| `withhold-slow-colluders-light` | 1,844, 1,491, 3,368 | 1,636, 1,640, 1,499 |
| `relays-colluders` | 1,025, 1,137, 1,855 | 877, 1,307, 1,027 |
| `censor-colluders` | 619, 691, 770 | 752, 845, 642 |
| `ten-leaders-mute-light` | 3,485, 3,436, 3,544 | 3,403, 3,373, 3,581 |

In the second `censor-colluders` of the later set, members also replaced the censor's correct successor after 0.4 s, for a manifest in no cut. That was not traced. These are the misses of the earlier set:

| Miss | What the records show |
|---|---|
| `withhold-slow-colluders-light`, first run | The leader stayed, and the longest wait was 1,844 ms, against 1,801 before the timeout. 536 of 27,948 requests took over 1.2 s, at every site. Their median was 1,114 ms until their cut and 186 ms after it. That fits a copy at 600 ms that then waits 500 ms for the slow leader, so **the timeout does not meet the bound here**. |
| The same, other runs | The leader was replaced after 0.6 s. In the third, 36 requests took over 1.2 s, with a median of 1,193 ms until their cut, and a member lost 2.2 of its 4 cores to other tenants. The wait of 3,368 ms, and a redemption of 1,491 ms in the second, are not traced. |
| `relays-colluders`, third run | A member lost 2.3 cores, against at most 0.9 in the two runs that met the bound, and the median wait doubled. An [earlier trace](overload-limits.md) found that the quorum then waits for that member. |
| `lie-colluders-light` | The longest waits are those of series 4 before the timeout, 1.4 to 1.6 s against 1.5 and 1.9. |
| `ten-leaders-mute-light`, third run | Ten views took 44 ms more than the target. It is within the promised 5 s. |

`steady-light --redeem 0.9` for 15 s had a p99 of 96, 113 and 117 ms at the worst site, and no failed call. It did not alternate with an earlier build, so it shows only that the cost is not large.

## Cost in an honest overload

| Run | Before | First version |
|---|---|---|
| `BenchmarkBattery/overload/light`: certificates a second, and submissions a call | 24,914 and 1.12 | 25,421 and 1.05, in a draft without parking |
| `overload-light` with one core for each member: failed calls of 199,000, and submissions a request | 90,562 and 1.33 | 98,921 and 1.67, together with a change of the origins' limits |

After that overload the backlog caused 4.2 submissions a request for 5 s, against 1.5, at a lower p99. The timer has since stayed stopped for 1 s after an overload, which has not run there.

## The search

`bulwark-lab search --duration 30m --seed 5151` made 4,201 runs on `8ae9d136`, in which liars could also refuse calls. Ten shrunk strategies exceeded a bound.

| Finding | Result | Cause | Status |
|---|---|---|---|
| Floods of fleets and a member that withholds, beside a restart | No certificate after 3 s | [A throttle that renewed itself](bugs/api/throttle-starves-backlog.md) | Fixed; waits of 1.6 s remain |
| Two with light clients, beside a restart of the leader | 1.27 and 1.53 s against 1 s | [A long delay was trusted for a second](bugs/api/unreported-stall-postpones-copies.md) | Fixed; other seeds still miss |
| The same at an incident's load, after an outage of 2.2 s | 1.42 s | The outage's backlog filled four blocks, so the honest member reported an overload for 500 ms. The client then adds up to 1 s for the origin's queue. | Open. That report also keeps a thousand clients' copies out of the backlog. |
| Floods of redemptions and obsolete rejoins under a correct leader | 1.08 s against 1 s | Commits took 470 ms, and a withheld call got its copy after 580 ms. | Open. The client's timeout aims at the promised 1.2 s. |
| Four with a leader that stays | A p99 of 474 to 544 ms against 450, and 634 before shrinking | Not traced singly. In each the Byzantine member withholds or refuses calls, which then wait for the leader's delay twice. | Open |
| Floods of large urgent requests and fleets, beside a restart | A correct leader of 31 was replaced. | The members complained of a manifest in no cut, 1.9 s after the restart. The leader had just reported a lag of 120 ms, and the quorum's peak delay of 60 to 80 ms extended T by at most 70 ms. | Open |

The search also reported a panic, which was [the simulator's own](bugs/tests/adversary-panics-on-unknown-signer.md).

After those fixes, `--seed 7272` made 3,657 runs in 30 minutes. Every call got an answer, and no longest wait exceeded 0.88 of its bound. Four strategies with a leader that stays had a p99 of 491 to 638 ms, and 687 before shrinking.
A further panic was in the simulator's tactic `mislead`, for an input of a non-member.

## The slowest calls in the simulator

These runs have 31 members, 1,000 light clients, an incident with its redemptions, ten members that withhold calls, a leader that delays its cuts by 100 ms, and floods of 30,000 requests a second. Each is one run of 3 or 4 s.

| Members' CPU time | Longest wait | The slowest calls |
|---|---|---|
| 3 times that of the reference core | 815 ms | The liars report no delay, so they take the first round of copies. The honest members report 310 to 390 ms, where a copy takes 200. So all seven of the pool get the call at about its timeout. |
| 4 times (`BenchmarkBattery/incident-withhold/light`) | 2,379 ms | 5.4 submissions a call. The blocks fell from 30 to 6 a second, and the reported delay passed 700 ms after 2 s. The slowest call reached an honest member after 2,236 ms, and was answered 143 ms later. |

In the second run the consensus goroutine was 70 to 83% busy. Execution took 34% of the time, with about half for the floods, and the selections 26%. The two job workers were 62% busy.
So the wait grows suddenly once the members can only just commit the incident and the floods' least shares. That fits the [final runs](#the-final-runs), in which the longest waits came with a member that had lost half of its cores, but those have no traces to confirm it.
With seven members at 4.5 times, the longest wait was 1.23 s if the Byzantine members served their calls, and over 2.5 s if they withheld them. `TestWithheldCallsOfLightClientsMeetTheirBoundOnSlowMembers` is an expected failure.

I changed no rule for this. An earlier timeout adds copies to members that have no time for them, which is what [the first version](#on-51-machines) did. A later one misses the bound under a slow leader. The remedy is a copy that costs only its own origin.

`BenchmarkBattery/relays-colluders/light`, whose members all have the same speed, had a longest wait of 352 ms. So the simulator does not show the 1.9 s of real machines.

## Still open

- A site's return: the simulator's returning clients waited at most 341 ms after a partition of 16 s, so it does not show the 2 s of real machines. Its members' connections resume at once.
- A leader that stays can hold a withheld call for its delay twice, which misses the p99 of 450 ms. Only a copy of every call after about 150 ms would meet that.

# Routing by what members report

**Not in the product.** It is better in simulation, but its only run on real processes was worse in one scenario, and the changes made after that are unmeasured.
The code is [`experiments/client-load-reports.patch`](../experiments/README.md).

## Problem

The client has 18 rules that guess whether the council was slow or a member withholds a request. [Its simulation](real-client-in-simulator.md) showed three failures.
Withheld calls waited for tokens. A client that was short of CPU took every member for late. Reports of spare capacity invited copies of everything, and floods suppressed them.

## Options

| Option | Result |
|---|---|
| Copy every late request to the pool, unless the council is saturated | The earlier prototype: 3 to 7 submissions a request |
| Ask each member by digest whether it has seen the request | Not built. A follower sees few requests in an overload, so this needs a load report as well, and a lookup in the pool. It would add about 250 ms to the council's latency D for a withheld call, where reports add D + 320 ms. |
| Each member reports how long its own submissions take, and the client compares | Built. It needs nothing from the pool, and one cached report serves all streams and calls. |

No member is believed about another, so a liar can only attract or decline its own copies. A value counts for all principals only from the eleventh highest on.

## What went wrong on the way

Figures are from the client's tests, in simulated time with 31 API servers.

| First version | Failure | Change |
|---|---|---|
| A member times every submission. | By reasoning: the original commits soon after a late copy, so the member measures a fast council and invites every request, for good. | Copies are marked, and only raise the estimate. A member with only slow copies adds 200 ms. One that gets copies also gets a new request each second. |
| A later commit makes earlier submissions "lost". | Copies overtook the new requests that measured the council: 1.70 submissions a request at a rising latency. | Only new requests overtake: 1.24 |
| Three timely calls override a member's latency. | They were older than its measurement: 2.3 submissions at the start of an overload. | The report has the measurement's age: 1.3, against 3.9 before the rewrite |
| The tolerance is half of the delay. | A few samples understate an uneven latency: up to 2.0 submissions. | Twice the delay, up to 200 ms: 1.11 |
| One retry for each member at least | Twenty clients kept 220 in flight: 12 submissions a request in a long overload. Fractional windows gave 3.6. | One trial at a time for the whole client: 1.24 |
| Retries go oldest first. | The oldest timed out before their answer, so the window never narrowed, and the queue stayed at 290 ms. | No retry within 250 ms of the call's deadline |
| One window of 16 copies | First copies filled it at the only honest member: 290 ms against a bound of 271. With 32, a stall cost 1.50 submissions. | First copies have their own window, and both follow the client's rate. |
| Every copy needs a report. | A client's first call beside a slow, withholding leader: a p99 of 620 ms against a bound of 450 | A client with at most one call a second sends one copy without. |

A member counts as frozen only if another has answered since. That replaced the rules on the leader's site, and a client that is short of CPU no longer moves its calls.
Calls have no timers. The router has one, whose pause grows with the backlog.

## Results

`BenchmarkBattery`, one run of seed 1 with 1,000 light clients. Each cell is the product, and then the patch. The first row is from the last version but one, and the others are from earlier ones.

| Scenario | Result | Submissions a call |
|---|---|---|
| `withhold-slow-colluders` | Longest wait 4.9 s; 0.79 s | 2.95; 3.85, mostly to the ten liars, which invite all |
| `ten-mute-light` | Longest wait 3.43 s; 3.23 s | 3.17; 1.10 |
| `overload-light-2-cores` | 9,100 certificates a second; 11,800. Failed: 41%; 13%. The product's gateways get 18,800. | 2.33; 1.57 |

Real processes: `bulwark-lab scenario run --json NAME-light`, with 31 members and the clients on one machine of 32 cores (AMD EPYC), three alternating runs, before the changes of the next section.

| Scenario | Product | Patch |
|---|---|---|
| p99 before the fault, in the three scenarios | 78 to 86 ms, and one run of 3.3 s | 78 to 94 ms |
| `leader-site-frozen`: longest wait | 1,106, 337, 363 ms | 434, 347, 451 ms |
| The same: submissions a request | 1.31 to 1.50 | 1.01 |
| The same: p99 after the site resumes | 423, 199, 185 ms | 400, 226, 352 ms |
| `overload`: certificates a second | 1,781, 2,977, 2,903 | 2,736, 3,349, 3,472 |
| `withhold-slow-colluders`: failed calls | 367, 40, 767 | **2,735, 2,355, 4,499** |
| The same: view changes | 1, 1, 0 | 4, 4, 2 |

## Why the last scenario may be worse

This is not diagnosed. The machine is saturated there, and the simulator's is not. These suspects come from reading the code:

- A member rebuilt its report every 10 ms, with a scan and a sort of its waiters under the mutex that commits need. The simulator charges nothing for that. The patch now keeps a report for 20 µs a waiter, and does not sort them all.
- Clients kept sending new calls to a withholding member until a copy was invited. They now avoid a member that holds a call for twice the usual latency.
- Members that refuse more than ten principals also admit withheld calls only as trials, up to 4 s apart. Exempting calls that nobody has refused raised the overload tests from 1.2 to as much as 1.97 submissions a request, so that is undone. A report cannot tell such a call from a slow one, and a digest could.
- A thousand clients send about 20,000 queries a second in the simulated scenario, and a real message may cost more than the simulated 40 µs.

## State of the patch

`TestWithheldCallsMeetBoundBesideSlowLeaderOfBusyCouncil`, `TestStartOfOverloadIsNotAmplifiedByLightClients` and `TestClientReplacesSilentConnectionsAfterAnOutage` pass as plain tests. What remains:

- `TestBusyClientFindsForwardingMemberInOneRound` fails, with 132 slow calls against 60. Four of its five members withhold.
- `TestReviewSuccessorWithoutAnExtension/urgent_flood` failed when it was last run: a correct leader was replaced. The cause is not known.
- In an earlier version, the expected failures `withheld-call-beside-a-flood` and one case of `TestReviewBatchesOfAnIncidentAreNoSaturation` no longer occurred. `withheld-call-beside-padding` still did, at 1.22 s.
- The tests of `internal/cli` and `test/` have not run, the docs are unchanged, and the CPU time of a light client's call is not reduced.
- A report needs no credentials, and names slow principals by a hash of the name. Whoever guesses a name learns of that principal's recent activity.
- The five rules need nearly as many lines as the 18.

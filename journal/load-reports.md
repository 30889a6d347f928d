# Routing by what members report

Status: in the product. [docs/api.md](../docs/api.md#failover) has the rules. The target for an overload by light clients is met in simulation and with ten members, and missed with 31 on one machine.

## Problem

The client had 18 rules that guessed whether the council was slow or a member withheld a request. [Its simulation](real-client-in-simulator.md) showed three failures.
Withheld calls waited for tokens. A client that was short of CPU took every member for late. Reports of spare capacity invited copies of everything, and floods suppressed them.

## Options

| Option | Result |
|---|---|
| Copy every late request to the pool, unless the council is saturated | The earliest prototype: 3 to 7 submissions a request |
| Each member times its own submissions, and reports a delay for each slow principal | [Built first](#the-first-attempt), for the earlier request path. A member without traffic knows nothing, so clients had to send it samples. The report leaked hashes of names. |
| Ask each member by digest whether it has seen the request | Not built. Beside a slow leader every call is late, so it costs 20 messages a call unless a report suppresses it. A batch is parsed only once a cut names it, and a faulty origin can show a request to one member and then drop it. It would save about one council delay for a withheld call. |
| A copy that a member parks cheaply if the request is already spread | Not built. It has the same messages and the same lookup, and a message costs about as much as the signature that it saves. |
| Each member reports the age of the oldest cut or certified manifest that is not committed | Chosen. In the [new request path](request-path.md) every member sees those, so the report is one number and two flags, needs no traffic, and names nobody. |

The report is about one instant, so it needs no average: a request that is older than the delay at the time of the query is overdue, for good.
No member is believed about another, so a liar can only attract or decline its own copies. Only the ranking uses the pool's median.

The price is that a withheld call waits for the council's delay twice. With a leader that delays its cuts by 100 to 190 ms beside ten floods, that was 0.60 to 0.70 s in simulation.
By argument, a leader that keeps the delay above 520 ms breaks the bound of 1.2 s for those calls. A digest would close that gap.

## Results

`BenchmarkBattery`, one run of seed 1 with 1,000 light clients. The first column is from [the earlier request path](real-client-in-simulator.md), so it includes the members' gain.

| Scenario | 18 rules | Reports |
|---|---|---|
| `withhold-slow-colluders`: longest wait | 4.9 s | 0.70 s, with 2.7 submissions a call. The liars invite all of them. |
| `ten-mute`: longest wait | 3.43 s | 3.04 s |
| `overload-2-cores`: certificates a second, against gateways | 9,100 of 18,800 | 14,400 of 23,400, and 20,200 with the batching and the flag for a backlog at a high rate |

`bulwark-lab scenario run NAME-light` with 31 members and the clients on one machine of 32 cores (AMD EPYC), three runs each. All columns have the new request path. Only the first two alternated, and the members' rules also changed before the others.

| Scenario | 18 rules | First version | With batching | With the limit of an overload |
|---|---|---|---|---|
| `withhold-slow-colluders`: failed calls | 183, 4, 12 | 274, 23, 353 | 63, 0, 0 | 8, 0, 0 |
| The same: p99, s | 9.9, 6.8, 7.1 | timeout, 4.4, timeout | 6.3, 3.0, 2.8 | 7.7, 3.4, 2.7 |
| `overload`: certificates a second | 1,100, 2,395, 2,391 | 3,190, 2,728, 3,871 | 4,316, 4,487, 5,081 | 3,340, 5,767, 6,762 |
| The same with gateways | | | 13,482, in one run | 11,929, 14,910, 14,946 |

The first run of the last column lost over 100 CPU seconds to other tenants of the host. The other two had longest waits of 7.7 and 5.4 s beside the floods, and the column before 4.0 and 4.8 s.
That machine is saturated in both scenarios: the median wait beside the floods is over 1 s. With a machine for each member, the version with batching got 8,200 to 9,500 certificates a second,
where gateways got 18,500 to 22,300, and the earlier request path with the 18 rules 970 to 1,730. One run beside withholding members, a slow leader and floods had a longest wait of 2.8 s. Ten mute leaders cost its light clients 3.4 and 3.8 s, and a frozen site 0.52 and 0.54 s.

## What a light client's call costs

In a CPU profile of the lab's process in `overload-light`, of 66 s in all, QCs took 18.5 s and the TLS handshakes at the start 13.3 s. HTTP/2 writes took 10.6 s, most of it in the system call, and garbage collection 10.2 s.
A lone call thus costs mostly its own QC. So a client that is overloaded sends its requests in batches, which land in one block. The members were not profiled.

Each row adds to the one above, in one run of `scenario run --members 10 --rate-factor 0.35 --clients 350 overload-light` on four cores. Gateways got 3,950.

| Change | Certificates a second | In the 3 s after the overload |
|---|---|---|
| Batching | 1,316 | 74 |
| Active calls are limited to the successes of 500 ms | 1,261 | 71 |
| No call is sent near its deadline | 2,076, and 2,247 with a margin that follows the latency | 1,422 and 2,336 |
| Both apply only while the pool answers late, and a probe in progress counts towards that | 3,197 | 3,333 |

**Part of the collapse is the lab's.** I expected the queue in the clients or at the members, but the clients' stage log had almost no slow call: they got each call about 3 s after its scheduled time, which is its timeout.
The lab's dispatcher is one goroutine, and falls behind in a process that is short of CPU. Short sleeps did not keep it on schedule, and nor did workers that dispatch under a lock, so it is unchanged.
The rule about deadlines helps most there. A thousand clients on their own machines share no such queue.

## What failed

| First version | Failure | Change |
|---|---|---|
| A stalled member is not queried until it reports the end. | A council that is short of CPU reports a stall for as long as the load lasts, so withheld calls probably were never copied. | It is queried again once its delay has passed. |
| A request counts as served once a committed cut has named it. | After ten mute leaders the backlog filled several blocks, and clients sent 7,000 copies of it. | A full block keeps the delay. |
| Only four full blocks in a row are an overload. | Ten busy principals have a backlog without filling a block, and their calls were copied: 1.5 submissions a call from gateways. | So is a backlog at a rate that floods cannot cause. |
| A busy client tries one member after another. | Four of five withheld, and 141 calls were slow, against a limit of 60. | Each member gets one new call at once: 59. |
| Submissions are held for 400 ms. | The held calls of 20 clients were a second overload: 750 ms against 500. | 200 ms, and only at 15 calls a second |
| The limit on active calls also applies while members report an overload. | Calls from the end of the overload waited 2.5 s behind its backlog. Members that refuse promptly need no such limit. | Only late answers start it. |
| The pool counts as late until a call is timely. | A gateway at peak load has no timely call, so the limit outlasted its cause. That probably failed 1,394 calls after a site froze, in a run on separate machines. | While the limit applies, the client probes a member every 200 ms. The figures above are from before this. |
| A connection is closed after 3.25 s of silence. | A member that answered after 4 s never got to answer. | The client first tests a new connection. |
| Every copy needs a report, except one in 3 s on a fast council. | Under a leader that is always nearly late, the p99 of clients with two calls was 521 ms, against 450. | A client with few calls has two tokens: 342 ms. Another such strategy still has 463 ms. |
| A report's delay postpones the next query for 10 s. | After a slow period, a withheld call waited 0.85 s for its copy. | After 1 s it counts for 400 ms. |
| A call is a retry at a member that has been overloaded since it began. | A restarted member reported a short overload, and 500 withheld calls drained for 2.5 s. | Only a refused call is: 0.81 s |

Package `failover` is no shorter than with the 18 rules, at about 2,450 lines, and has about as many constants. The guesses about the council are gone: the probe, the token budget and the leader's site.
What replaced them is the handling of overloads and of silent connections, which the 18 rules lacked.

## The first attempt

The code is [`experiments/client-load-reports.patch`](../experiments/README.md). The product has its timer, its windows, its liveness rule and its stage log.

### What went wrong on the way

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

### Its results

`BenchmarkBattery`, one run of seed 1 with 1,000 light clients. Each cell is the 18 rules, and then the patch. The first row is from the last version but one, and the others are from earlier ones.

| Scenario | Result | Submissions a call |
|---|---|---|
| `withhold-slow-colluders` | Longest wait 4.9 s; 0.79 s | 2.95; 3.85, mostly to the ten liars, which invite all |
| `ten-mute-light` | Longest wait 3.43 s; 3.23 s | 3.17; 1.10 |
| `overload-light-2-cores` | 9,100 certificates a second; 11,800. Failed: 41%; 13%. Gateways get 18,800. | 2.33; 1.57 |

Real processes: `bulwark-lab scenario run --json NAME-light`, with 31 members and the clients on one machine of 32 cores (AMD EPYC), three alternating runs.

| Scenario | 18 rules | Patch |
|---|---|---|
| p99 before the fault, in the three scenarios | 78 to 86 ms, and one run of 3.3 s | 78 to 94 ms |
| `leader-site-frozen`: longest wait | 1,106, 337, 363 ms | 434, 347, 451 ms |
| The same: submissions a request | 1.31 to 1.50 | 1.01 |
| The same: p99 after the site resumes | 423, 199, 185 ms | 400, 226, 352 ms |
| `overload`: certificates a second | 1,781, 2,977, 2,903 | 2,736, 3,349, 3,472 |
| `withhold-slow-colluders`: failed calls | 367, 40, 767 | **2,735, 2,355, 4,499** |
| The same: view changes | 1, 1, 0 | 4, 4, 2 |

### Why the last scenario may be worse

This is not diagnosed. The machine is saturated there, and the simulator's is not. These suspects come from reading the code:

- A member rebuilt its report every 10 ms, with a scan and a sort of its waiters under the mutex that commits need. The simulator charges nothing for that. The patch now keeps a report for 20 µs a waiter, and does not sort them all.
- Clients kept sending new calls to a withholding member until a copy was invited. They now avoid a member that holds a call for twice the usual latency.
- Members that refuse more than ten principals also admit withheld calls only as trials, up to 4 s apart. Exempting calls that nobody has refused raised the overload tests from 1.2 to as much as 1.97 submissions a request, so that is undone. A report cannot tell such a call from a slow one, and a digest could.
- A thousand clients send about 20,000 queries a second in the simulated scenario, and a real message may cost more than the simulated 40 µs.

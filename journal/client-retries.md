# Retries, useless copies and the leader's site

This continues [client-stability.md](client-stability.md). Unless a row says otherwise, figures are in simulated time with 31 API servers. The pool is random, so
the attacks vary widely between runs; a single figure is one run.

## Refused calls drained slowly

On five machines a congestion of 250 to 500 ms became waits of 1 to 5 s. Only a call of under 100 ms earned tokens, and only if no principal at all had been refused beside it.
Now every success sends a waiting retry, without tokens, unless that retry's principal has been refused since. `client/retry_test.go`, at 400 calls a second and a latency of 130 ms:

| 500 ms of refusals: longest wait | Before | 1 / lateness² of a retry for a success | 1 / lateness (kept) |
|---|---|---|---|
| Alone | 3.2 s | 1.44 s | 1.33 s |
| Beside a principal that stays shed | calls time out | 1.31 s | 1.24 s |
| With the first attempts at a frozen site | 2.3 s | 1.46 s | 1.39 s |
| New calls behind a backlog of 2 s | 288 ms | 278 ms | 368 ms |

The third row had two further causes: an attempt at a frozen member counted as running, and a retry preferred frozen members, since those had never refused it.

Not solved: members that refuse a fifth of the calls at once and have no queue get 1.5 submissions a request from a gateway and 2.0 from 20 clients, before and after this change.
Timely calls between the refusals earn tokens. Real members refuse like that only for one principal that is over its limit.

## A frozen leader's site

Histories of 16 real members showed a second peak of waits, mostly at sites that were not frozen. A stall makes the client's own member silent, so it turned to the
nearest other site, which was often the leader's. The late probe then excused that member, and its calls were sent again after the view change, 130 to 190 ms behind the others.
Headers name their proposer, so the client now avoids that site in a stall. The peak was in all of five runs before, and in one of four after, for two calls. Those had waited at a member that
stopped between two answers, for which no silence was counted; that is fixed too. On five machines the longest wait fell from 400 to 446 ms to 384 and 404.

What remains is the members': the longest waits begin just before the freeze, and end with the new leader's first block.

| Not built | Why |
|---|---|
| Pings, to tell frozen from stalled | They need an API change or a malformed submission, and the header already names the site. |
| A free copy of every call in a stall's first 400 ms | About 0.1 more submissions a request in a long stall, which is at 1.23. Arithmetic only. |

## Light clients in an overload

| Submissions a request | Before | After |
|---|---|---|
| 50 calls a second, 6 s | 1.40 | 1.24 |
| 30 a second, first 6 s; then | 1.35; 1.07 | 1.34; 1.06 |
| 2 a second, first 6 s; then | 4.4; 1.5 | 4.0; 1.25 |

The first row gains from sending the probe at the second late call, and the third from fewer free copies and from remembering a slow council. With 200 clients and 31 real members on a starved host,
free copies for silent members had been 0.13 to 0.34 a call, the largest part. **The first seconds miss 1.3.** The bound of 220 ms takes a client's first late call to the whole pool, which is 1.8 for twelve calls,
and the client then spends its 20 to 40 tokens.

## A council that is a little slow

On noisy machines with a p50 of 105 to 175 ms, `steady` had 1.7 submissions a request throughout. Half of the calls earned ten tokens each, and the other half spent them.
`TestUnevenLatencyIsNotAmplified` changes the latency every 50 ms. Ranges are over gateways and light clients:

| Rule | Mean added delay of 40 ms | 100 ms |
|---|---|---|
| Before | 1.5 to 2.0 | 1.8 to 3.6 |
| A timely call counts only while under a fifth of the calls are late (`experiments/client-late-fraction.patch`) | 1.5 to 2.0 | 1.08 to 1.16 |
| It earns nothing while copies that did not help are unforgiven (kept) | 1.12 to 1.28 | 1.13 to 1.22 |

Any threshold on latency leaves a band just below it. Counting the useless copies bounds the quantity itself. The cost: a gateway whose hedges are often useless holds only 20 tokens,
so against a member that then withholds it relies on free copies and on those that successes pay for.

## A Byzantine leader beside withholding members

The question was whether "in a stall a client copies only one call" breaks the bounds. **It does, and this is only reduced.** Longest waits at 2, 20 and 200 calls a second, where members drop everything or censor one principal:

| Faulty members | Leader | Before | After |
|---|---|---|---|
| The client's site and three more | Stall of 1 s; of 4.3 s | 1.0 s; 4.3 to 4.7 s | 1.0 s; 4.3 to 5.0 s |
| | Adds 300 ms | 0.9 to 7.6 s | 0.7 to 4.2 s, and over 15 s in one run of a censored gateway |
| Ten of the pool's eleven | Stall of 1 s; of 4.3 s | 1.0 to 4.3 s; 4.3 to 11.1 s | 1.0 to 1.2 s; 4.3 to 10.8 s |
| | Adds 300 ms | 7.6 to over 15 s | 6.6 to over 15 s |

A leader that is slow and an overload look alike to a client. Reaching an honest member takes ten copies, and an overload allows 0.3, so no rule in the client alone meets both limits.
Members know whether they are busy: eleven that deny it include an honest one. That needs an API change and 21 connections. A cheaper step, not tried, is to penalize a member whose call was overtaken by a second.

## Members that forward late

In `ten-members-flood` peers read the flooders slowly, so those forward late, and the council is a little slow. Histories showed gateways staying with a flooder for 5 s. It answers what others forward,
so it is not silent; a slow council's scores ignore latency; and each timely call cleared its penalty. `client/lag.go` judges a member by its oldest call instead. In simulated time the longest wait fell
from 2.4 to 3.1 s to 0.6 to 0.85 s. On 31 real members, with a load average of 17 to 54 on 32 cores:

| p99 during the flood, ms | Alternating runs | Further runs |
|---|---|---|
| Before | 1,991, 2,711, 4,477; 3,790, 2,783, 4,277 | 9,240 |
| Distrust that counts down from 30 s | 729, 462, 3,092 | 6,317, 468, 1,426, 1,439, 3,898 |
| Distrust of 200 ms, and tokens saved for a due probe (kept) | 1,630, 430, 5,335 | 3,891, 609, 440, 398 |

In the second row the hedges spent every token, so no probe was sent, honest members were distrusted too, and a flooder that had been distrusted earlier won. In the kept row's run of 3,891,
honest members took a second and refused calls, so the host was short of CPU. The runs of 1,630 and 5,335 have no trace. Every run had two to five view changes.
The previous section's attacks were measured before this rule. It does not see a member that censors one principal and serves others.

## What was wrong

| Guess | What happened |
|---|---|
| A call that reached the pool in rounds can measure a slow council | It kept a stall's length as the latency, and a light client then waited 14 s at a withholding member. |
| A stall's silence shows how long members may be silent | Calls stayed at frozen members after the view change. |
| A copy helped only if the last one could have completed the call | Copies go out one by one, so refunds stopped, and a backlog took up to 46 s. |
| A refund of 1.5 times the copies drains that backlog | It did not, and light clients rose to 1.54. |
| Every call should keep its ten due copies | A gateway's backlog then exceeded the limit of 500 a second, and waited over 15 s. |
| Free copies end with a stall | The nearest member ends it, and the others then look silent for their round trip: 478 free copies in one of eight runs. |
| One rule can replace the special refills | The retries' rule replaced two, but the waste and the silences are new state. The client grew. |

## A reserve for a probe that cannot start

Hedges leave tokens for the next probe. A new client cannot probe yet, so the reserve only delayed its calls. `TestColdClientGetsPastTenFaultyMembers/drops_requests` then exceeded
500 ms in 83 of 204 runs, with 730 ms at worst. One passing run had hidden that, since the client's tests are random. Without the reserve in a client's first three hedge delays, 0 of 201 did, with 420 ms
at worst. `1e81fd8` had 280 ms. The battery has not run with this change.

## A frozen member soon after an overload

This was fixed later, with pings: see [the bug](bugs/consensus/call-stays-at-frozen-member-after-overload.md).

`TestEmptyBudgetLeavesNoCallWithFrozenMember/20_clients` fails 27 of 80 runs with `-cpu 2`, where `1e81fd8` failed none. In the run that was read, a call waited 1.02 s, against a limit of 250 ms.
It passed 13 of 13 runs at `8561940`, and 12 of 13 at `1859203`. None of these alone ends the failures: no limit on waste, no reserve for the probe, no `peakSilence`, no lag score,
no suspect leader's site, no due copies in later rounds, or the earlier test for a probe that came in rounds. Run the client's tests with `-count 50` after each change.

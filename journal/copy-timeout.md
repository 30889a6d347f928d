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
| A timeout of 600 ms, or less if the member's own report shows that a later copy would miss the bound | Chosen. On an honest council with a delay of up to 500 ms it sends no copy. |

**The invariant that holds is weaker in one respect.** A member that itself reports a stall or an overload stops its own timer. So a liar that claims an overload is left out, and the call has then reached fewer than f + 1 members, but every honest one of the pool.
An honest member reports an overload only beyond the load that the bounds assume, which is why the light rate had to be right.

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

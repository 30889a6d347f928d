# A client that does not amplify a stall or an overload

**Problem.** The client hedged every call that took over 100 ms. On a slow council the first attempt completes soon after the hedge, which
looked timely and earned the tokens back. So a rising latency cost 2.3 submissions a request, and a stall 2.8. An empty budget also
left calls with a frozen member. This replaces the budget of [client-routing.md](client-routing.md).

## Design

The client must tell a slow council from a member that withholds, without trusting a member. A request that the whole pool holds is at an
honest one, so its latency is the council's. One such request at a time is the *probe*. A late probe lengthens the rounds and
cancels the budget's burst, and while nothing succeeds it stands for all calls. Only a call that is timely from its start earns a burst.

| Not built | Why |
|---|---|
| A fixed budget of 0.2 copies a call | Ten members that withhold in turn cost a gateway about 20 s worth of calls, so the 220 ms would not hold. Arithmetic only. |
| A hedge delay of twice the measured latency | The preferred member can raise it. Only the first round, which the bound does not need, follows that latency. |
| Keepalives from members, to tell frozen from stalled | It changes the API, and one free copy for a silent member was enough. |

## In simulated time

`client/stability_test.go`: 31 API servers over a sequencer with a capacity. One run each; the pool is random, and repeats vary by about 0.1.
Each cell is one gateway; 20 light clients.

| Scenario | `27bbcc9` | Now |
|---|---|---|
| Latency rises from 30 to 530 ms: submissions a request | 2.29; 3.15 | 1.05; 1.23 |
| Stall of 2.5 s | 2.83; 2.77 | 1.21; 1.60 |
| Twice the capacity for 6 s | 1.18; 1.25 | 1.24; 1.39 |
| Own site freezes after an overload: longest wait, ms | 70; 583 | 93; 183 |
| Two sites freeze on a slow council | 438; over 3,000 | 546; 223 |

A sudden overload is worse than before, because the burst of up to 2,048 tokens is spent once, before the probe is late.

Each rule was disabled alone, on a slightly earlier version:

| Without | Effect |
|---|---|
| Sending a new call to the whole pool | Rising latency 2.51; 2.67, against 1.09; 1.64 |
| A first round that follows the usual latency | Rising latency 2.54; 2.19 |
| A longer hedge delay | Rising latency 1.29 for the gateway, and hedges never stop on a slow network |
| One call for all in a stall | Stall 1.37; 2.42, against 1.19; 1.60 |
| The pause of 100 ms after a stall | Stall 1.33; 1.71 |
| Free copies for silent members | Calls stay at frozen members in both tests of an empty budget |
| Refunds for a call that its copies completed | Calls stay at a withholding member after a stall |
| No penalty unless a copy completed the call promptly | A backlog of refused calls drains too slowly |
| Clearing scores after a slow period | The gateway stays at another site in one of six overloads, against none |
| Cancelling the burst | Overload 1.28 against 1.24. A small gain. |
| The limit of 500 copies a second | None here, since the sequencer has no fair queue. It is the only bound if the council is fast for some principals and slow for others. |

## On real processes

16 members over the national WAN at 1,000/s, on a shared 32-core machine with a load average of 25 to 35. Three alternating runs, with an
unfinished version of the members' new rules. The overload is 8,000/s for 6 s on 4 cores.

| Scenario | Client | Submissions a request | Longest wait, ms |
|---|---|---|---|
| Leader's site frozen, gateways | Old | 1.52, 1.62, 1.65 | 282, 282, 307 |
| | New | 1.07, 1.08, 1.14 | 280, 285, 293 |
| The same, 100 clients | Old | 1.58, 1.64, 1.71 | 270, 274, 280 |
| | New | 1.24, 1.25, 1.36 | 267, 277, 291 |
| Four members withhold | Old | 1.01, 1.01, 1.08 | 148, 152, 160 |
| | New | 1.02, 1.02, 1.09 | 161, 169, 257 |
| Overload | Old | 1.18, 1.19, 1.23 | |
| | New | 0.98, 1.07, 1.08 | |

Costs: the first hedge is later, by about 10 ms against a withholding member. With the site lost, the light clients' p99 is 138 ms against 122, since
they try distant members and no longer hedge those calls.

After the overload, latency took 5 to 8 s to be normal with either client. Few calls were retried then, and calls that no member had refused still
waited seconds, so the backlog was at the members. Staying with one member while calls are slow did not shorten it, and was dropped.

## What was wrong

| Guess | What happened |
|---|---|
| A probe lasts until its call ends | The honest member refused it, the others kept it, and that stall held every other call for 25 s. Any refusal now ends a probe. |
| Calls can leave a silent member when the client switches | On real processes the switch came first, and calls waited 400 ms. Simulated time had not shown it. Every silent member is now scanned. |
| One free copy is enough | It can reach another frozen member. Further ones are free once the council answers others. |
| A timely retry can earn ten tokens, or two | The backlog caused a second overload, with waits of 1.2 s and 0.5 s. Earning less as retries queue gives 0.2 to 0.4 s. |
| A refund is safe, since the next probe corrects it | Light clients stayed at 1.6 under a rising latency. There is none while calls are usually slow. |
| The first round can follow the member's own average | A withholding member raises that. Only calls without a copy count. |
| Probes need a reserve of tokens | Removing it changed no amplification, and it kept tokens from retries. |
| A new client needs no burst | Ten faulty members held its calls for 750 ms. |

## Limits

[client-retries.md](client-retries.md) changes the refills, and measures these limits.

A leader that censors the probe's principal, together with a preferred member that withholds everything, holds the client's other calls until the
probe is answered. After a late probe, a faulty preferred member can keep the longer rounds for 3 s.

# Withheld calls, and the copies that they cause

Status: in the product. [docs/failover.md](../docs/failover.md) has the rules. A later [timeout](copy-timeout.md) bounds the rounds, and replaces the rules for refused calls.

## Problem

Beside ten withholding members, light clients waited 3 to 9 s against a bound of 1.2 s, and 12 to 30 s beside floods. The [second delay](load-reports.md#options) of a withheld call explained only about 2 s of that.
I logged every submission, refusal and report of each slow call, on real processes and in the simulator. The rest came from the rules below.

Unless a row says otherwise, each figure is one deterministic run, old against new. The runs on 32 cores with withholding or lying members lost 115 to 595 CPU seconds to other tenants, so they gave traces but no figures.

## Rules that kept a call from an honest member

| Wrong rule | Effect | The rule now | Old; new |
|---|---|---|---|
| At an overloaded member, every late call is a trial, and trials are up to 4 s apart. | Floods beside redemptions set that flag for as long as they last. Faulty members also took the trials' turns. | Only a refused call is. A withheld one is copied after a queue time. | `BenchmarkBattery/withhold-colluders-6000/light`: a p99 of over 5 s; 1.57 s. Failed: 1.4%; 0.01%. This includes the next three rows. |
| A delay of 1 s is a stall. | The client then stopped asking for as long as the delay, and an overload's end was not reported. | Deleted | |
| Every success above the target latency narrows the retry window. | Floods keep the latency above it, so a backlog drained one call at a time. | Each new call that succeeds makes room for half a retry. | `TestShedBacklogDrainsBesideNewCallsOnSlowerCouncil`: 40 s; 2.6 s |
| The backlog of an overload gets one slot. | The same | It gets as many as new calls use, up to 64. | Slow members beside floods: a longest wait of 5.5 s; 2.3 s. This includes the rows above. |
| While the pool answers late, the limit is the successes of 500 ms. | At a latency above 500 ms that shrinks geometrically. A stall closed it at once. | It covers the council's delay too, and its estimate decays. | The same run: 2.3 s; 1.5 s |
| The queue time is 1 s. This was my first version. | No withheld call met the bound during the flag. | Twice the client's usual latency, up to 1 s | Only its unit test |
| A certified manifest counts towards the delay until a cut names it. | A Byzantine origin showed one to f honest members, and a Byzantine leader never named it. Their complaints replaced nobody, and their delay grew without end. This was the [search's finding](attacks-on-the-request-path.md#the-searches) of 3.6 s. | It counts from at most T before the oldest uncommitted cut. | The trace had delays of 4.2 to 6.7 s. The seed no longer reaches that state, so only a unit test shows the fix. |
| The pool is fixed. | Its only honest member may be down. | A spare stands in after 500 ms. | `TestCallLeavesAPoolWhoseHonestMemberRestarts`: 1.64 s; up to 0.76 s in 16 seeds |

## Rules that caused load

| Wrong rule | Effect | The rule now | Old; new |
|---|---|---|---|
| An overdue call goes to the whole pool at once. | Seven honest members spread it. With a third of the calls withheld, that triples the council's load. | On a slow council, two members get it first. | `withhold-slow-colluders/light` at 3,800 a second, on hosts 2.2 times slower with random pauses: a longest wait of 3.0 s; 1.5 s. On a fast council it rose from 0.39 s to 0.47 and 0.51 s in two seeds. |
| A call that has waited through an outage is overdue everywhere. | The return of a site delayed the others for [seconds](large-run.md#500-machines). | After 5 s it is a retry. | `TestBacklogOfALongOutageIsNotCopiedToThePool`: 8.7 submissions a call; 2.1 from a gateway and 3.6 from light clients. It has not run on separate machines. |
| A late call penalizes its member, and the penalty counts against the site. | On a noisy council, half of the calls went to another site. | Only a success that a copy can have caused does, and a site needs two such calls. | 13 members with random pauses: 51% remote; 25%. With 31 members it was 5%, in a version that counted members instead of calls. |
| The last call of a stall replaces its member's average latency. | The client left its site in 6% of the runs of `TestCouncilStallKeepsMember`. | Such calls are ignored. | 9 failures in 150; none in 300 |
| A probe has 50 ms. | It waited behind the client's own 2,000 submissions, which then all moved to the next member. | It also has 0.5 ms for each submission beyond 256. | Five times the capacity, four seeds: 2,671 to 3,314 certificates a second; 2,978 to 3,523 |

The two rounds have a price. The second starts early enough for the bound, but only while the delay is under 450 ms. Above that, a call whose first two copies also go to faulty members waits for the delay three times.

## What I did not build, and what failed

| Option | Why not |
|---|---|
| A query by digest | A faulty origin can show the request in a certified batch and then drop it, or put a forgery before it. So the query would stop only an attacker that does not bother, and the bound would not improve. |
| Copy every call to the pool after 200 ms | It is the only rule that I found to meet the bound at any delay. It multiplies the load of any slow council by the size of the pool. |
| Add the member's own oldest request, or twice the excess of d, to its delay; widen the margin above 400 ms | With no attacker on slow hosts, the submissions a call were 1.18 and 1.30 against 1.19, and 1.31 against 1.37. Those differences are within the noise of one run. |
| Keep penalties after a slow period | Clients returned to withholding members about as often. |
| Leave a site only after penalties of two members | A busy client then tried the second member of a faulty site at a random time, and a test failed in 12 of 40 runs. |

Sizing the copy window by the member's delay first read the report of a closed stream, which made the client panic. Only the tests across processes showed that.

## Connections

The 200 to 850 connections a second are those of the whole council, and handshakes took 1% of three members' CPU time in the incident on 101 machines. So I changed nothing there.
A new client opens a TCP connection to every member, to find the nearest, and closes the unused ones without TLS. By reading, the rest come from reads that need a quorum, from reads that replace a faulty member,
and from the poll of all members once a confirmation has expired in a cut-off.

## Overload by light clients

On 32 cores, one run gave light clients 6,540 certificates a second and gateways 14,764. QCs took 23 of the clients' 76 CPU seconds, at about 0.7 QCs a call: with four active calls, a client has little to batch.
Members could answer several blocks under one header. That was not tried.

## Two rare waits after an overload

Two tests of the client each failed once in 21 runs of the package. The second cause is inferred from a trace, and the failures before come from a build with tracing.

| Test | Cause | Change | Failures before | After |
|---|---|---|---|---|
| `TestColdRequestReachesHonestMemberInTime` | The only honest member had just reported an overload, so the call waited 300 ms as a retry. | A client's first submission goes as a copy to a member whose overload has ended. | 2 of 1,530 | 0 of 5,424 |
| `TestEmptyBudgetLeavesNoCallWithFrozenMember` | Both candidates for the first copy had refused the principal earlier, and got no query. | After a timely call, such a member is no candidate. | 2 of 213 | 0 of 257 |

By calculation, a remote honest member whose overload ends about 250 ms into the call can still exceed the first test's limit.

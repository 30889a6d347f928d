# A client on a slow machine did not send its calls

**Found by** runs of `steady-light --redeem 0.9` with a machine for each member. Calls failed with no fault: "the request was not sent, because the client has a backlog".
At 4,000 requests a second, 234 of 83,589 requests failed, on load machines whose hosts withheld 2.5 of 4 cores.

**Cause.** While its whole pool answered queries 50 ms late, a client limited its outstanding calls to those that had succeeded in 500 ms and the council's delay, and to 4 at the least.
Such a limit shortens only a queue that the client's own calls have caused. If the latency has another cause, as on a machine that is paused again and again, it falls in every period until it is 4.
The newest call then went first, so the oldest timed out. A call within 1 s of its deadline was not sent at all, which is half of that scenario's timeout.

**Fix.** The limit is deleted, with `MarkOverloaded`, its estimate of the successes, and the separate pace of its backlog. A client holds back only what exceeds 2,048 outstanding calls.
The [review of the request path](../consensus/overload-admits-seconds-of-work.md) had proposed that. [slow-origins.md](../../slow-origins.md#the-clients-own-limit) has the cost.

**Test.** `TestClientThatGetsLateAnswersFromAllMembersSendsEveryCall`. The three tests of the deleted rule are deleted with it.

# Members that withheld requests beside a slow leader held them for over 4 s

[client-retries.md](../../client-retries.md) left this open. With ten such members and a leader that adds 100 ms, light clients waited 3.9 to 4.7 s, against a bound of 1.2 s.

**Cause.** No call is timely under a slow leader, so the budget is empty. A client cannot tell that from an overload, in which it must not send copies.

**Fix.** Members can tell. Once a call is 600 ms old, or twice the council's latency, the client asks its pool who has spare capacity, and copies the call to those members for free.
A member has none while the council is busy, or for 1.5 s after it has shed a submission or had one wait 500 ms. Older members ignore the question.
On 31 real members the longest waits were 0.97 and 1.07 s, and 1.78 s in a run whose host was so short of CPU that calls took 1.6 s before the fault.

**What failed.** A member's own queue is not enough: those without clients invited copies in an overload, and light clients sent 1.55 submissions a request.
Copying shed calls too made a second overload out of the first one's backlog. Offering request IDs was not built, because in an overload other members do not hold a request either.

**Cost.** Two new fields in `SubmitStream`. During the attack, light clients send 1.9 to 2.9 submissions a request instead of 1.6.

**False refusals** for overload used to stop the copies. Now one copy goes ahead, and the others need reports from 100 ms after it. A member's refusal withdraws its report:
without that, `TestOverloadCausesNoRetryStorm` failed. One run of the withholding on 32 idle cores had a longest wait of 0.95 s.
Shed calls get no such copies while other calls are timely. Otherwise a draining backlog went to the whole pool as soon as the members reported spare capacity again, and
`TestOverloadIsNotAmplifiedAndEndsWithin3Seconds` failed in 7 of 160 runs. Discarding the latencies of that period only reduced it, to 4 of 320.

**What this fix left.** The copies stop if colluding principals keep the council busy, and for 1.5 s after a stall, whose waits count as congestion. In simulated time, ten withholding members
and a stall of 640 ms cost a gateway 2.8 s in 10 of 12 runs, which is too random for an expected failure. With 1,000 light clients on 32 idle cores, an intermediate version had waits of 1.9 s in `ten-members-lie`,
and 8.0 s in `ten-leaders-mute`. The slowest calls of the latter were at the whole pool after 200 ms, so they waited at the members.

One colluding principal that an honest member sheds withdraws that member's report: `TestWithheldCallsMeetBoundBesideSlowLeaderAndFlood` failed, with waits of 1.3 to 2.3 s.
Without the flood, a leader that adds 300 ms instead of 130 costs up to 1.4 s. The ten mute leaders have no expected failure, because simulated members do not show it:
after a stall of 4.1 s beside ten withholding members, no call waited over 4.5 s. Light clients sent 2.4 to 3.7 submissions a request there, and gateways mostly 1.2 to 1.4, so the members' CPU time is the likely cause.
One run each of 13 real members agrees. At 400 requests a second on 8 cores, a stall of 3.2 s cost light clients 3.9 s, and four lying members 0.8 s. At 1,000 a second on 6 cores of a busy host, they cost 9.8 and 3.1 s.

A [later trace](light-clients-wait-after-mute-leaders.md) found the delay after the ordering, and gave the short stall an expected failure.
[The stall](stall-hides-spare-capacity.md) and [the shed principal](one-principal-hides-spare-capacity.md) have since been fixed. The [routing by load reports](../../load-reports.md) fixed the busy council.

**Tests.** `TestFalselyShedCallsMeetBoundBesideSlowLeader`, `TestWithheldCallsMeetBoundBesideSlowLeader` and `TestWithheldCallsMeetBoundBesideSlowLeaderOfBusyCouncil`.

# One shed principal stopped the copies of everyone's withheld calls

The model that wrote [the reports of spare capacity](withholding-beside-slow-leader.md) found it. Calls waited 1.3 to 2.3 s, against a bound of 1.2 s. [Load reports](../../load-reports.md) have since replaced the mechanism, and fixed the rest.

**Cause.** Any refusal for overload, and any late submission, withdrew the member's report for all streams.

**Fix.** It withdraws it for its own stream, for its principal's streams, and for streams that have submitted nothing. Eleven principals withdraw it for all. Only verified requests count for a principal.
The longest wait is now 0.93 to 1.06 s in 26 runs of simulated time.

**The rest.** Colluding principals that send 3,300 units a second make the council busy, and a busy member reports no capacity.

| Attempt | Submissions a request of light clients, in an overload that does not show as busy |
|---|---|
| The former rule | 2.06 |
| Only a stream's own congestion, and eleven principals | 6.87, so the principal's other streams were added |
| The fix | 1.99 |

With the busy flag they send 1.27, against a limit of 1.3. Without it, `TestShedBacklogCausesNoSecondOverload` also fails, with waits of 1.1 to 1.8 s against 0.5 s. P8 comes before P7, so the flag stays.

**Cost.** In an overload of many principals that is not busy, a member invites copies until eleven of them are late, instead of one.
With all the changes to the client and the API port of that day, `test/overload` passed 7 of 7 runs, with median waits of 360 to 790 ms and longest ones of 4.2 to 4.8 s.
Before them it passed 5 of 6, with 310 to 530 ms and 3.9 to 4.9 s. So the median during a flood may have risen; the cause was not isolated.

**Tests.** `TestWithheldCallsMeetBoundBesideSlowLeaderAndFlood` and `TestWithheldCallsMeetBoundBesideSlowLeaderOfBusyCouncil`.

# A withheld call waited for the council's delay two or three times

**Found by** the adversary search and the runs on many machines. It was a known issue: at a delay of 600 ms, a call whose pool had one honest member missed the bound of 1.2 s.

**Cause.** A copy needed a report that showed the call to be overdue, and a second round needed another. Attackers can raise the delay that an honest member reports.

**Fix.** Each member of the pool gets the call by a [timeout](../../copy-timeout.md) of at most 600 ms. Members park the copies of requests that they have built into a block.

**Cost.** On a council whose delay is between about 550 ms and 1.2 s, without a stall, an overload or a shortage of CPU, every call goes to the whole pool.

**Tests.** `TestWithheldCallsMeetBoundAtAnyDelayOfTheCouncil`, `TestCallReachesTheHonestMemberByItsTimeout`, `TestEveryCallOfAnIncidentIsAnsweredBesideLiarsAndFloods`, `TestCopyOfABuiltInputIsSpreadOnlyIfItsBlockIsLost`.

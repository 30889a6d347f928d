# In an overload, members admitted seconds of work, and honest calls timed out

**Found by** CI, in which `test/overload` failed 6 of 821 honest calls, and by a model's review of the request path.

**Reproduction.** On idle cores the test passed, with longest waits of 3.6 to 11.9 s against its timeout of 20 s. It failed once a real-time process took half of the members' two cores, in bursts of 2 to 18 ms, from just after the lab had measured their capacity.

**Cause.** A trace of every commit showed two faults in the origins' limit on their batches.

1. It started only after four full blocks in a row. At four times the capacity the blocks were often just below full, so in some runs no origin ever refused a request.
2. It lasted for one second, and only a block renewed it. Once commits were 2 to 3 s apart, it lapsed between them, and each origin put its whole queue into batches. Sixteen full blocks then waited, at about one a second.

**Fix.** A shortage of CPU starts the limit, at each commit and at each tick while a cut is uncommitted. Under a mute leader there is no such cut, so a stall still refuses nobody.

| Rule | Longest honest wait with half of the cores taken, s | Requests committed in the first flood |
|---|---|---|
| Before | 9.2, 17.8, over 20, 15.2, 14.6 | 18,000 to 22,000 |
| A shortage starts the limit, at a commit | 9.0, 5.7, 12.9, 5.4, 7.2 | 10,000 to 17,000 |
| **Also at a tick** | 7.5, 6.0, 5.6, 4.5, 3.3, 3.7, 7.2 | 10,000 to 14,000 |

The first two rows ran at the same time on different cores, and the third a few minutes later. Eight more runs beside a busy machine, with the rule for overdue inputs, had 4.9 to 13.3 s and no view change.
Their longest waits were calls of the first flood, probably refused ones, whose retries yield until the second flood has ended.
The review also proposed to delete the client's limit on its own calls. That limit had come to cover the council's delay since, and it stays.

**Cost.** Machines that are short of CPU commit less in an overload. Over 85% of what they committed had no waiting client.

**Remainder.** Ten flooding principals keep 375 units a second each, which is more than these machines commit, so honest calls still wait seconds behind the blocks in flight.

**Tests.** `TestShortageOfCPULimitsTheBatchesWithoutAFullBlock`, and the unchanged `TestLoadReplacesNoLeaderAndFailsNoHonestRequest`.

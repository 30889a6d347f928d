# Ten floods made members report an overload

**Found by** a model that traced the slow calls of runs on 51 machines. Withheld calls got their first copy after 0.85 to 1.15 s, which is the council's delay plus twice the client's latency. Clients add that only at a member that reports an overload.

**Cause.** Members report one for a backlog while all but the ten busiest principals commit over 7,200 units a second. That rate was summed from the debts of the fair queue, which carry over between periods.
Beside ten floods, an honest principal near its share is the eleventh with a debt, so up to 150 units or more were counted again every 100 ms. The same rate closes the inline path at 6,000.
The runs do not log the flag, so that this set it there is inferred.

**Fix.** The rate is summed from the charges of each period.

**Cost.** One more update of a map for each committed input.

**Test.** `TestLightRateCountsEachUnitOnce`.

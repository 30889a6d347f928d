# On slow hosts, members need over 3 s to recover from a flood

**Open.** A model's review found it with twelve principals that send costly requests, and the simulator's [search](stability.md#the-search-of-the-final-code) 25 more times.
P8 promises normal latency, at most 250 ms, from 3 s after a load. Requests sent up to 3.35 s after it wait longer. The leader stays.

The cause has not been traced, and no fix has been tried. [The client's part](bug-slow-recovery-from-overload.md) is separate.

**Tests.** `TestOpenViolations/slow-recovery-from-padding` and `TestRecoveryFromCostlyFloodsOfTwelvePrincipals` are expected failures.
The second restores the deleted `TestReviewOverloadOfCostlyRequests/few_principals`.

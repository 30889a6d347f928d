# The first samples of a congestion throttle a flood to a quarter of the capacity

**Found by** `TestFloodingPrincipalIsLimitedAndDelaysNobody`, after a change of routing moved its random delays. With the flood's start moved by up to 260 ms, it had failed in 6 of 8 runs.

**Symptom.** A council with a capacity of 7,000 entries a second committed 1,630 to 1,830 beside one flood, where the shares aim at 53%.

**Cause.** The estimate of the capacity is a moving average of samples that are taken while commits are slow. The first sample includes time before the flood: 1,432, and then 3,365, 4,911 and 5,350.
The throttling then ended the congestion, with the average at 3,335, and the target grows by only 5% a second.

**Fix.** The estimate rises to a higher sample at once. The eight runs now commit 2,731 to 3,005 a second, and the other principals' longest wait is 38 to 52 ms against 32 to 50.

**Test.** The same. `TestOverloadCausesNoViewChange` remains close to its limit: moved in the same way, it commits 1,786 to 3,105 a second against 1,672 to 2,113 before, and requires 2,000.

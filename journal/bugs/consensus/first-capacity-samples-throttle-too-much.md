# The first samples of a congestion throttle a flood to a quarter of the capacity

**Found by** `TestFloodingPrincipalIsLimitedAndDelaysNobody`, after a change of routing moved its random delays. With the flood's start moved by up to 260 ms, it had failed in 6 of 8 runs.

**Symptom.** A council with a capacity of 7,000 entries a second committed 1,630 to 1,830 beside one flood, where the shares aim at 53%.

**Cause.** The estimate of the capacity is a moving average of samples that are taken while commits are slow. The first sample includes time before the flood: 1,432, and then 3,365, 4,911 and 5,350.
The throttling then ended the congestion, with the average at 3,335, and the target grows by only 5% a second.

`TestOverloadCausesNoViewChange` failed in 4 of those 8 runs, with samples of 3,240 at a capacity of 4,000. While the backlog grew, each cut's job verified 16 new inputs of each flood, although the block took their older ones.

**Fix.** The estimate moves three quarters of the way to a higher sample. With a backlog, a job verifies nothing ahead for a principal with over 16 new inputs.
In six such runs the two tests now commit 2,685 to 2,826 a second, and 2,210 to 2,528 against 1,672 to 2,113 before. The other principals' longest wait is 42 to 56 ms against 32 to 50.

**Tests.** Those two, and `TestForecastLeavesOutAPrincipalThatAddsToABacklog`.

# After its flood, a principal's requests waited 400 ms on an idle council

**Found** by a model that traced a slow recovery in `TestFiveTimesTheCapacityMeetsItsBoundsAtAnySeed`, with [other limits](../../overload-limits.md) for an overload.

**How it showed.** Three seconds after an overload, the busiest principal's calls took 264 to 381 ms, although the council committed only 300 requests a second.

**Cause.** A throttled principal whose credit is below half of its burst joins a batch only every 400 ms. When the flood ends, its allowance and so its burst grow faster than its credit. It sent 214 units a second, had an allowance of 894, and still counted as at its limit.

**Fix.** Its requests wait for such a batch only while this origin commits at least half of its allowance.

**Test.** `TestOnlyAPrincipalThatUsesItsAllowanceWaitsForAThrottledBatch`.

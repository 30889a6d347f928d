# The simulator's tests needed over 11 GB of memory

A model that ran the README's test command on 2 cores found it. The test process of `internal/sim` grew steadily, and was stopped at 11.1 GB with tests still to run. A machine with 8 GB could not have run them.

**Cause.** Package `testing` runs a cleanup function but leaves it in its slice's array, and keeps a parallel test until all of its siblings have ended.
Each scenario registered a cleanup function that referred to its simulation, so none of a parallel test was freed.

**Fix.** `addCleanup` drops the function once it has run. No assertion changed, and there is no cost.

**Test.** `TestFinishedScenarioIsGarbageCollected` fails without the fix. On 2 cores the whole package now peaks at 1.7 GB, and takes 11.5 min.

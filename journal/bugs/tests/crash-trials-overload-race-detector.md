# `TestCrashPoints` timed out under the race detector on 2 cores

A model that ran the process tests with `-race -short` on 2 cores found it. Six trials of "empty disk and epoch seal" passed their deadline of 2 min together, while their members were still catching up or changing views.

**Cause.** The test runs four trials for each core, since a trial mostly waits for timers. Under the race detector, one trial alone used 1.2 cores.

**Fix.** Under the race detector it runs one trial for each core. The trials, their deadline and their assertions are the same. Nothing changes without the race detector, or with 24 cores or more.

**Test.** The same test passed in 106 s, where it had failed after 290 s, both times beside another package. The failing run also shared its cores with a linter.

# Tests in virtual time crashed the race detector

**Found by** a run of the tests, and again by CI, where the client's tests ended with SIGSEGV after 472 s.

**Symptom.** CI kept only the registers. In a build with `-race`, their addresses are the detector's `StackDepotBase::Put` and `time.goFunc`.

**Cause.** It is a bug of Go 1.26 ([issue 78156](https://go.dev/issue/78156)). In a `synctest` bubble, a timer that has already expired runs on the thread that sets or reads it.
All timers of a bubble share one race context, so two such threads corrupt it. Six goroutines that call `time.AfterFunc(0, ...)` crashed in three runs of three, and in none with `GOMAXPROCS=1`.

**Fix.** Every bubble starts through `virtualtime.Test`, which keeps `GOMAXPROCS` at 1 under the race detector. The linter refuses `synctest.Test` elsewhere.
The first fix avoided the expired timers of one function, and missed those of every other function and library.

**Test.** `TestConcurrentExpiredTimersAllFire` crashes under `-race` with `synctest.Test`.

# The client's tests crashed under the race detector

**Found by** a run of the tests.

**Symptom.** One of three runs ended with SIGSEGV in the Go runtime, in the `select` of `recordConnection`.

**Cause.** Not proved. Many goroutines of one `synctest` bubble ran expired timers there at once.

**Fix.** The function creates no timer once its time has passed.

**Test.** None, since the crash is random.

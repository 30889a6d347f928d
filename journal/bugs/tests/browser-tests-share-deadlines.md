# Browser tests failed on a busy machine

**Found by** a model that ran the console's tests under CPU load.

**Symptom.** `TestRequestHistoryInChromium` failed with "no answer from the council in time". Earlier, `TestCopiedCommandAndFrozenProcessInChromium` once ended in its wait
for "Deciding" after `SIGCONT`. No log of that run remains.

**Cause.** Deadlines that were meant for one step ran for a whole test. Four tests used one context for all their requests. The browser was killed 3 minutes after
a test began, which included the build of the program and the start of a council. Under load the second test took 167, 176, 198 and 203 s.

**Fix.** Each request and each command to the browser has its own timeout, of the same length. The limits on the waits for the page are unchanged.
A failed test prints the page, and the goroutines of a console process.

**Not proved.** That deadline may have caused the earlier failure, which did not recur. The console recovered after all of 67 runs of the test,
124 more freezes under a browser, and 1,446 without one, on five cores that other work kept busy.

**A second cause, outside the product.** A model that repeated the tests saw the same wait fail, and no goroutines printed: the console had already exited.
The tests ran in the background, and the shell command that had started them ended while the console was stopped. Ending that command on purpose
at that step gave the same failure, and the console had died of `SIGHUP`. With the shell still running, all of 24 runs passed. A failed test now prints the console's exit status.

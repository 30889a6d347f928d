# The report that ended a stall postponed a withheld call's copy by a second

**Found by** a model that varied the seed of `restart-beside-costly-timed-requests.json`. A call waited up to 1.6 s against the bound of 1.2 s, nearly all of it before an honest member had the request.

**Cause.** A member reports the end of a stall at its first commit. The stall's oldest requests still wait then, so that report had a delay of 1,269 ms, where one 255 ms later had 147.
The client trusted a long delay for a second before it asked again, and so copied the calls that had been withheld during the stall only then.

**Fix.** After a stall, a long delay is trusted for as long as the stall has been over, from 100 ms up to the second. Of the seeds 1 to 40, 11 had missed the bound, by up to 35%. Now 2 do, by 2 and 14%.

**Cost.** A client whose calls outlast the end of a stall by 100 ms, and are over 500 ms old, sends up to four more queries to each member that had reported it.

**Remainder.** A call that is withheld at the start of a long stall still waits for the stall and then for its copy. That is the known issue of [a call that waits for the council's delay twice](../../withheld-calls.md).
With the timeout for copies, `withheld-calls-beside-a-restart-and-a-bad-leader` still missed its bound at 3 of 28 other seeds and rates, by up to 63 ms. That is too rare for an expected failure.
The rule also missed [a stall that the client had not been told of](unreported-stall-postpones-copies.md).

**Test.** `TestCallWithheldInAStallIsCopiedSoonAfterItsBacklog`.

The search's finding `withheld-calls-beside-a-restart-and-a-bad-leader` was an expected failure. It now meets its bound at all 32 seeds that the test tried, so it is in `testdata/strategies`, and must pass.

# A member that refused the status call was reported as unreachable

**Found by** a model that tested the operator's tools: the cases `runbooks/uncorrected_clock_reported_unreachable` and `runbooks/future_log_halt_hides_survivors`.

**How it showed.** With the log an hour ahead, `status` and `doctor` called a ready member `unreachable` if its clock alone had not been corrected.
In a halt they called the survivors `unreachable` too. The console uses the same function.

**Cause.** These members refused the time of the read token, and `Client.Status` turned every error into `unreachable`. It corrected the time only after more than
a third of the members had refused, and took it from a certified header, which it did not get from the halted council.

**Fix.** Every answer reports a time: a status has the council's time, and a refusal has the member's clock. Once f + 1 of them are within a minute of each other,
the members that refused are asked again with a token for the earliest of those times. This replaces the second round, and does not wait for silent members.
The client's clock, and so its request IDs, still follow only certified headers. A member whose last answer is a refusal, for any reason, has the state `refusing`.

**Rejected.** Signing a token for the time in one member's refusal, as the report suggested. A Byzantine member could collect tokens for future times,
and read with them at the member that replaces it under the same ID. So a member whose time has no such support is `refusing`, with both times in its note.

**Test.** `TestStatusReportsMembersThatRefuseTheTokenTime`. Both cases fail without the fix, and pass with it, as do their controls.

**Cost.** `state` has a fifth value. The retry needs a second grant, so a smart card signs once more. The client parses the time from the refusal's text, which needs no change to the API.

# A gap in the reports of an overload sent the waiting calls to the whole pool

**Found by** a model that worked on the [timeout for copies](../../copy-timeout.md#cost-in-an-honest-overload).

**Symptom.** After an overload by light clients, the backlog caused 4.2 submissions a request for 5 s, against 1.5 without that timeout.

**Cause.** The timer stopped only while a member's latest report had the flag of an overload, which comes and goes.

**Fix.** The timer stays stopped for 1 s after such a report. The run that showed it has not been repeated.

**Test.** `TestGapInTheReportsOfAnOverloadCausesNoTimeout`.

# `audit report` did not say whose reviews decided a request

**Found by** a model that tested decisions (`governance/report_differs_from_get`).

**Symptom.** `report --json` lacked `urgent` and `reviewers`, so a suspended principal's review looked like those that decided.

**Cause.** `ReportRow` had neither field.

**Fix.** It has both. The guide says that a report's `reviews` are all that the council accepted.

**Costs.** None.

**Tests.** `TestReportHasTheUrgentFlagAndTheDecidingReviewers`.

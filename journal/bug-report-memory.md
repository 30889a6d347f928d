# `audit report` holds every unused approval in memory

**Found by** a model that tested the commands.

**Symptom.** Fifteen minutes at 2,000 requests/s take over 1.5 GiB.

**Cause.** A row stays whole in memory until its approval expires.

**Fix.** The report holds at most 262,144 rows. It defers later requests, and reads the log again from the first of them once half of the rows are final.
An index for each waiting row would still have grown with the rate. The cost is one more pass over a use window for each 131,072 to 262,144 unused approvals beyond the limit.

**Tests.** `TestReportBoundsTheRowsOfUnusedApprovals`, `TestReportHasTheSameRowsWithAnyBacklogLimit`.

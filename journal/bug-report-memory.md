# `audit report` holds every unused approval in memory

**Found by** a model that tested the commands.

**Symptom.** Fifteen minutes at 2,000 requests/s take over 1.5 GiB.

**Cause.** A row stays whole in memory until its approval expires.

**Fix.** Open, and not attempted. Keep only an index for a waiting row, and read its entry again.

**Test.** `TestReportBoundsTheRowsOfUnusedApprovals`, an expected failure.

# Replacing members in turn lost the log's history while every check passed

A model that tested the operator's tools replaced four members by the runbook, on a log of 4.4 million entries. Afterwards no member had the first 4.1 million.

**Cause.** A member that starts from a snapshot votes before its backfill, and only a metric showed that.

**Fix.** `GetStatus` reports missing entries and damaged segments, and `status`, `/readyz`, the console and two alerts show them. `doctor` fails when gaps leave
fewer than a quorum of whole logs, which holds back an operator who wipes disks by hand. The membership commands and `review` refuse to drop a machine unless f + 1 that stay have the whole log.
`BulwarkLogDamaged` and the alerts for a member that is down or not voting led to the runbook that deletes `data/`; they have their own now.

**Cost.** A hardware refresh waits for backfills. An archive counts only through members that have verified and indexed its segments, since the commands cannot read it.
A council that has already lost history needs `--force` for each replacement.

**Tests.** `TestMembershipChangeKeepsCopiesOfTheLog`, `TestCheckStatuses`, `TestOverviewCountsOnlyReadyMembersAndShowsGaps` and `deploy/alerts_test.yml`.

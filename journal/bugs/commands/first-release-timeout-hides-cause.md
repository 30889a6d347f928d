# `get` and `review` timed out on members of the first release, with no cause

- **Found by** a model that tested the fault margin.
- **Symptom.** For a pending request, both printed `no answer from the council in time` and exited 4. They work on members of the second and third release.
- **Cause.** The first release has no `GetHistory`. After that call had used up the timeout, `GetWithHistory` called `Get` with the expired context, whose error replaced the members' answer.
- **Fix.** It returns the first error, and an unimplemented method advises the program of the members' release. The exit code stays 4: the [runbook](../../../docs/runbooks.md#upgrade) upgrades reviewers after members.
- **Rejected.** A review without the history, which would show the reviewer no earlier reviews.
- **Test.** `TestGetWithHistoryReportsAnUnimplementedMethod`.
- **Cost.** None.

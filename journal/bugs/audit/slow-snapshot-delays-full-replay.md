# One member's endless snapshot delayed a full replay by 20 minutes

**Found by** a model that fixed [the claims of a start](one-member-moves-log-start.md).

**Symptom.** If the honest members had only a later base than the ideal one, a member that sent one byte in 5 s held each search for a base for 10 minutes.

**Cause.** Only a search whose snapshot merely saves time stopped waiting for the last f members.

**Fix.** So does any search that holds a usable snapshot. It gives them 10 s, and twice the time in which another member sent one. The simulated replay fell from 20 minutes to under one.

**Limit.** If no other member has any snapshot, the command fails without that member's, so it still waits. A sole honest holder on a slow link sends the same bytes.

**Test.** `TestEndlessSnapshotDoesNotDelayAFullReplay`.

# A submission to fewer members than a quorum waited for its deadline

**Found by** a model that tested the [previous fix](member-subset-gives-stale-answers.md) with real members.

**Symptom.** With `Options.Members` of two of four, `Submit` of a pending or an expired request returned only at its deadline, without a hint.

**Cause.** Only authenticated reads noticed that no quorum could answer.

**Fix.** The check is where every call records its answers.

**Test.** `TestSubmissionToFewerMembersThanAQuorumDoesNotWaitForOne`.

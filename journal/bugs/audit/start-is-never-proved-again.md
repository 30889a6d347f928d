# One transient failure kept a running audit from ever proving the log's start

**Found by** a model that read the choice of the start.

**Symptom.** By reading: after one failed fetch of a snapshot, a command with `--follow` took the deleted entries for missing until its restart.

**Cause.** It remembered a claim whose proof had failed, whatever the cause, for as long as the claim stayed the same.

**Fix.** It tries again after a minute.

**Test.** `TestStartIsProvedAgainAfterATransientFailure`.

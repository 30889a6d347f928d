# `request --dry-run --id` ignored the request that the ID already named

**Found by** a model that tested the connectors.

**Symptom.** It said "would be approved" where the real call fails with a conflict.

**Cause.** A member evaluates a dry run as a new request.

**Fix.** With `--id`, the command first reads that ID, and reports its decision or the conflict. The governance commands do the same: they
had predicted a denial for the retry of an accepted membership change.

**Test.** `TestDryRunWithLoggedIDPredictsTheRetry`, and `governance_retry.txtar` in `internal/cli`.

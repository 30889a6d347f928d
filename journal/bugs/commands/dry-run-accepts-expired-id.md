# A dry run predicted a decision for an ID that the council refuses

**Found by** a model that tested rules version 4 (`rules/dry_run_accepts_expired_id`).

**Symptom.** With an `--id` that was not in the log and was over 5 minutes from the council's time, `--dry-run` exited 0 or 5, and the real command 1.

**Cause.** The command only looked the ID up. A member's dry run ignores the ID, because clients also use it to explain logged denials.

**Fix.** The command applies the council's own check to the time of the latest certified header. That costs one more read for a dry run with `--id`.

**Test.** `TestDryRunWithLoggedIDPredictsTheRetry`.

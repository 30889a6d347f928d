# `member inspect` did not report a log that ended before the disk's checkpoint or membership change

**Found by** a model that tested the runbooks, by reading.

**Symptom.** A survivor whose `data/log` and WAL were older than its other files looked complete. `council successor` refused it for a later membership change, but not for a later checkpoint, and so could undo certified decisions.

**Cause.** Only `council successor` compared the membership changes with the log, and nothing read `data/checkpoint`.

**Fix.** The shared report has `missing_transition_height` and `missing_checkpoint_size`. The second makes a successor need `--force`.

**Test.** `TestInspectReportsALogThatEndsBeforeItsOtherFiles`.

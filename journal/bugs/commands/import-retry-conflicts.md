# The retry of an accepted import conflicted once a row that it left out had changed

**Found by** a model that tested the fixes of the client.

**Symptom.** The same file and `--id` exited 1.

**Cause.** The log does not record the rows that were left out, and the retry compared them with the current state.

**Fix.** If that comparison fails, the command undoes the change sets that were accepted since the proposal was logged (`changeset.Reader.RollBack`), and
compares again. A file with a row that was not in force then still conflicts. A lead said that the comparison ignores order and duplicates. It is right to:
an import refuses a name that occurs twice, so the order has no effect.

**Rejected.** Reporting the logged decision for any superset would give exit code 0 for a row that was never proposed. A logged digest of all rows needs
an upload, which would count against the proposer's limit for an hour.

**Cost.** Only such a retry searches the log, back to the proposal. If `--timeout` ends first, it exits 4 and names `get --id`. It still conflicts if the row
changed between the first command's read and its proposal, or under rules version 1, which records no replaced values.

**Test.** `TestRetryOfAnImportSurvivesAChangeOfARowThatItLeftOut` and `import_retry.txtar` in `internal/cli`.

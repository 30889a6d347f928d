# The retry of an accepted import conflicts once a row that it left out has changed

**Found by** a model that tested the fixes of the client.

**Symptom.** The same file and `--id` exit 1.

**Cause.** The log does not record the rows that were left out, so the retry looks like other content.

**Fix.** Open, and not attempted. Compare those rows with the state at the logged entry. Until then, `get --id` gives the outcome.

**Test.** `TestRetryOfAnImportSurvivesAChangeOfARowThatItLeftOut`, an expected failure.

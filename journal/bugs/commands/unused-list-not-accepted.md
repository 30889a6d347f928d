# `--resources-file` refused the output of `get --unused`

**Found by** a model that tested the decisions.

**Symptom.** A sorted list that began with a name without a slash was taken for one with a header.

**Cause.** The writer did not know the reader's rule for the first line.

**Fix.** Both use `looksLikeHeader`, and the writer starts with a name that passes it.

**Test.** `TestFormattedListNeverStartsWithAHeader`.

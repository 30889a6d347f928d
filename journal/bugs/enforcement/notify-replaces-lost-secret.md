# `notify` replaced a lost secret in silence

**Found by** a model that tested the connectors.

**Symptom.** With a cursor but no `CURSOR.secret`, `notify` signed with a new secret that no receiver had.

**Cause.** It created the file whenever that was missing.

**Fix.** It creates the file only with a new cursor, and otherwise exits 1 with the remedies.

**Test.** The script `bad_input` of `internal/cli`.

**Case.** `commands/report_memory` writes a cursor by hand, so its notifier now exits. The copy in `test/cases` also writes a secret, and requires the delivery that the original only printed.

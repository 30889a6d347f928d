# A running member does not restore its keys if their directory is deleted or a rotation reuses their names

Found by a model that tested the runbooks. Open: time ran out before a fix was attempted.

**Cause.** RestoreFiles creates no directory and skips existing names.

**Test.** `test/cases/runbooks/deleted_keys_not_restored.py`, and the expected failure `TestDeletedKeysDirectoryIsRestored`.

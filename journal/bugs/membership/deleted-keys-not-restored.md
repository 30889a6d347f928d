# A running member did not restore its keys if their directory was deleted or a rotation reused their names

**Found by** a model that tested the runbooks.

**Symptom.** After `rm -r keys`, or `rm keys/*` and `member rotate`, the keys in force existed only in memory.

**Cause.** `RestoreFiles` created no directory and skipped existing names.

**Fix.** It creates `keys/`, and takes the next free generation number if other keys have its own. The member also writes `initialized-ID` again. `member rotate` refuses a `keys/` that does not load.

**Tests.** `TestDeletedKeysDirectoryIsRestored`, `TestKeysAreRestoredBesideNewKeysWithTheirNumber` and `test/cases/runbooks/deleted_keys_not_restored.py`.

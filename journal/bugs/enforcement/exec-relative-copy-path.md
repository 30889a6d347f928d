# `exec` named the copy of a file by a relative path

**Found by** a model that tested the connectors.

**Symptom.** With a relative `$TMPDIR`, a command that changed its directory did not find `BULWARK_APPROVED_FILE_*`, or found another file.

**Cause.** `os.MkdirTemp` keeps a relative directory relative.

**Fix.** The directory is made absolute first.

**Test.** `TestExecCopyIsFoundFromAnyDirectory`.

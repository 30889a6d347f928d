# Search, report and export from the members did not state their coverage

**Found by** a model that tested the audit commands.

**Symptom.** From a member that was some seconds behind, they printed only "No entry matches."

**Cause.** The line was printed only with `--source`.

**Fix.** It always goes to standard error.

**Test.** The audit script of `internal/cli` requires the line from a search of the members.

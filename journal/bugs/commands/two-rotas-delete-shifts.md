# Two rota files in one import deleted shifts that neither replaced

**Found by** a model that tested the commands.

**Symptom.** An import of one site's March and another's April removed the second site's registered shifts in March.

**Cause.** The files were merged before the earliest start of each role was found.

**Fix.** Each principal has the starts of the files that list it. `--end-other-grants` still uses the earliest of all files.

**Test.** The second half of the test of `MergeRota` in `internal/provision/roster/period_test.go`.

# Two rota files in one import deleted shifts that neither replaced

**Found by** a model that tested the commands.

**Symptom.** An import of one site's March and another's April removed the second site's registered shifts in March.

**Cause.** The files were merged before the earliest start of each role was found.

**Fix.** Each principal has the starts of the files that list it. `--end-other-grants` and its warning use the earliest of all files.
My first version skipped, for that flag, anyone whom another file listed, and a model that tested it kept a manager's role that way.

**Test.** The second half of the test of `MergeRota` in `internal/provision/roster/period_test.go`.

# The documented `scenario generate --data data` failed on a new machine

A model found it in a rehearsal of the incident's commands.

**Cause.** `GenerateInitialLog` made a temporary directory below `--data`, which did not exist yet. `join` calls it too.

**Fix.** It creates that directory.

**Test.** The test of the incident in `internal/lab/scenario` now names data directories that do not exist.

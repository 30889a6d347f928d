# A resumed replay verified a log that had been rolled back

**Found by** a model that tested the audit commands.

**Symptom.** With all members restored from a backup, `replay --cursor` and a resumed export read nothing, and reported success up to the present.

**Cause.** The cursor was compared with the tip only at equal heights.

**Fix.** A cursor above the tip is `ErrNoSource`: exit code 4, or a warning with `--follow`. A lagging member looks the same, so it is not called a
fork. It becomes one when the new log reaches that height.

**Test.** `TestCursorBeyondTheLogIsNotVerified`.

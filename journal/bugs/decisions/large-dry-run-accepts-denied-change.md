# The dry run of a change set over 30 KiB exited 0 without being evaluated

Found by a model that tested the connectors and commands.

- **Symptom.** An import that the council denies passed its dry run with the exit code for "accepted".
- **Cause.** `previewChanges` defaulted to success when the changes did not fit one request.
- **Fix.** It exits 4, with the outcome `unknown`. A local evaluation was rejected, since it would be a second copy of the rules that decide.
- **Test.** `TestUnevaluatedDryRunHasUnknownOutcome`.

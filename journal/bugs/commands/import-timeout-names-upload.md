# The timeout of a large proposal named the ID of an uploaded part

Found by a model that tested the connectors and commands.

- **Symptom.** `get` of that ID said ACCEPTED, although nothing had been proposed.
- **Cause.** `uploadParts` returned the error of the part unchanged.
- **Fix.** The error names only the proposal's ID, also in JSON, and says that the command did not submit it.
- **Test.** `TestUploadTimeoutNamesOnlyProposal`.

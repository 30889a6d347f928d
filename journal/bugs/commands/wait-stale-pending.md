# `--wait` repeated its first answer when it could not reach the council

Found by a model that tested the clients.

- **Symptom.** A command that lost its link exited 5 after the request was approved, even past the review deadline.
- **Cause.** `waitForDecision` returned the initial pending entry whenever its context had ended.
- **Fix.** After a timeout or a signal it makes one `Get` of at most 3 s. It reports that answer, or else exits 4 with the ID.
- **Test.** `TestScripts/outcomes`.

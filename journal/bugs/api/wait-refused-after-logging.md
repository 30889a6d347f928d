# `--wait` reported the refusal of a read as that of the logged request

Found by a model that tested the clients.

- **Symptom.** A requester who was suspended during the wait got exit 1, no ID and no `--out` file. The request was approved later.
- **Cause.** `waitForDecision` passed on the error of `Wait` as if it came from the submission.
- **Fix.** Every failure of the wait is an unknown outcome with the ID, and the pending certificate is saved.
- **Test.** `TestScripts/outcomes`, which takes the 25 s of a long poll.

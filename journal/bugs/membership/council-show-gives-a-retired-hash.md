# `council show` gave a retired hash, and the latest one was refused

**Found by** a model that tested the release's runbooks.

**Symptom.** After a rotation, the administrators' `council show` printed the retired membership, with whose hash a verifier accepts retired keys for ever. The right hash was refused if `council.json` ended before it. `doctor --dir` failed with `stale pin` on every member after 30 days.

**Cause.** No command stored a change that it had followed, unless it was `request`. `--membership` was compared only with the file, or with changes that f + 1 members report. A member's own file never has a confirmation.

**Fix.** `status`, `doctor` and the commands that submit store the changes in the user's cache, and start from them. The audit tools keep theirs beside their own state, as before. `council show` reads that cache, and warns if the file is behind or the confirmation is old. It is offline, so the manual now takes the hash from `council update`. With `--membership`, a verified chain of changes that ends at the hash is accepted from one member or from the certificate. `doctor --dir` checks the machine whatever the file's age.

**Tests.** `latest_membership.txtar`.

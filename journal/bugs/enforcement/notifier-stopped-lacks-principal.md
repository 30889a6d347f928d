# `notifier.stopped` named the principal `(unknown)`

**Found by** a model that tested the connectors (`enforcement/notifier_stopped_lacks_principal`).

**Symptom.** A notifier that started during an outage, or with a suspended key, posted `(unknown)` if its key file was not named after its comment.

**Cause.** The session asked for the key's owner once, for 3 s.

**Fix.** The notifier stores the owner, which it reads with the roles, in the cursor under the key's fingerprint. A cursor that is used with another key therefore names no wrong principal.

**Costs.** The cursor has one more key. A notifier without `--as` that has never read its identity still posts `(unknown)`.

**Tests.** `TestStopMessageNamesTheOwnerOfTheKey`.

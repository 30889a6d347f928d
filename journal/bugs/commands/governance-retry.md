# A retry of an accepted `rotate-key`, `put-members` or `remove-members` failed

Found by a model that tested decisions (`rotate_key_retry`), and by one that tested the connectors and commands (`membership_retry_fails`).

- **Symptom.** With the same `--id`, the first was a usage error and the second a conflict.
- **Cause.** They built the change from the current state, which the accepted proposal had changed.
- **Fix.** With `--id` they take the old key, or the membership to edit, from the logged proposal. Other arguments still conflict. If the lookup times out, the outcome is unknown; that error used to be ignored, which also gave a conflict.
- **Test.** `TestScripts/governance_retry`.

# A key rotation cleared the conviction of a machine

**Found by** a model that tested the runbooks.

**Symptom.** `put-members` accepted the descriptor from `member rotate` on a convicted machine, as in a rotation of all keys, and `doctor` then passed.

**Cause.** A conviction is of one key, and no guard looked at convictions.

**Fix.** `put-members` and `review --approve` refuse a new key that the convicted machine reports to hold, at its own address. They warn of any other new key at that address.

**Costs.** A machine that is stopped or hides its keys gets only the warning: it cannot be told from a clean one at the same address, which the runbook allows.

**Tests.** `TestScripts/evidence`.

**Later.** The warning [became a refusal](../../membership-guards.md#a-convicted-machine-that-hid-its-keys-got-new-ones-with-a-warning).

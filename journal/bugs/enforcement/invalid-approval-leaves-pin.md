# A device did not store a membership change that an invalid approval revealed

**Found by** a model that compared the changed tests with `263f522`.

**Symptom.** After refusing an approval with a forged transition, `council.json` still ended at the retired membership. `263f522` stored the real change.

**Cause.** The approval is now refused before the redemption, and only a redemption stored the pin. The test had moved its check behind a valid redemption.

**Fix.** If the client's membership advances during a failed verification, the guard confirms and stores it. Valid approvals take the same path as before.

**Test.** `TestRetiredKeysCertifyNothing`, with the check restored.

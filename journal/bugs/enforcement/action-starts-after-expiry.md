# `exec` and `proxy` could start an action after its approval had expired

**Found by** a model that tested the connectors.

**Symptom.** A command ran after the expiry if the second hash of an `--expect-file` was slow.

**Cause.** Only the redemption checked the expiry. The hash follows it, as does a reconnection of the proxy.

**Fix.** Both call `Guard.CheckUnexpired` afterwards. It asks the council only if the bound from the redemption has passed. `exec` then exits 3, and the proxy answers 502.

**Test.** `TestExecRefusesApprovalThatExpiresWhileFileIsHashed` and `TestExpiryDuringReconnectionSendsNoRequest`.

# A notifier that lost a role dropped events in silence

**Found by** a model that tested the documented limits.

**Symptom.** A break-glass use during the loss of `auditor` was never posted, also after the role was back.

**Cause.** Members filter events by the caller's current roles, and the cursor advanced regardless.

**Fix.** The cursor keeps the key's roles, and `ListEvents` names them. A member refuses if one is missing, so the notifier posts `notifier.stopped`
and keeps its cursor. A check by the client alone would miss a role that is lost and restored between two checks.

**Test.** `TestLostRoleStopsTheNotifierAndLosesNoEvent`.

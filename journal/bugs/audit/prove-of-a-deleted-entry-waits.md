# `audit prove` of a deleted entry waited for its timeout

**Found by** a model that tested the retention.

**Symptom.** It reported the deletion after 11 s to an engineer, and after 16 s to an auditor on a busy machine. It now takes 1.3 and 5.3 s there.

**Cause.** A member refuses a deleted entry as `not_ready`, because `not_found` would say that the request was never decided. The client repeated the read until its timeout.

**Fix.** A proof's read ends one second after a quorum has reported the deletion, in which the other members can serve a held entry. The outcome stays unknown, and an auditor then verifies the deletion as before.
The client knows the refusal by its text, which the fifth release sends too.

**Tests.** `TestProofOfADeletedEntryFailsBeforeItsTimeout`.

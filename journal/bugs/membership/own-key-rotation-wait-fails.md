# `rotate-key --wait` of one's own key exited 4 although it was accepted

**Found by** a model that tested the fixes of the client.

**Symptom.** The wait ended with "refused (revoked)". The third release printed the decision.

**Cause.** A waiting read now checks its reader again, and the decision had revoked the key.

**Fix.** After such a refusal the command retries its own signed request, which an inactive key may do.

**Test.** The script `own_rotation_wait`.

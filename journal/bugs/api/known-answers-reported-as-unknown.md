# A key's refusal and a dry run of break-glass were reported as unknown

**Found by** models that tested the release's clients.

**Symptom.** A client with other traffic reported each refusal of a key as an unknown outcome after 7 s. A dry run of an approved break-glass request never ended.

**Cause.** A member holds such a refusal for 2 s, and the client sends the call again after 1 s. It counted both copies, but only the first refusal. The dry run's claim printed a pointer, so no two answers were equal.

**Fix.** The copies are counted for each stream, so that a second refusal counts and no member can refuse another's copy. The claim is the decision's encoding.

**Tests.** `client/shared_refusal_test.go`.

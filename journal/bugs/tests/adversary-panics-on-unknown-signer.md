# The simulator's adversary panicked on its own mutation

**Found by** an adversary search of 30 minutes, which reported it as a violation of safety.

**Cause.** A mutated view change named a signer that is no member, and the adversary looked that signer up without a check. No code of a member was involved.

**Fix.** It ignores such a view change.

**Test.** `TestAdversaryIgnoresAViewChangeOfAnUnknownSigner`.

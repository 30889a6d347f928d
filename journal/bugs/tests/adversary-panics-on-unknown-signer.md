# The simulator's adversary panicked on its own mutation

**Found by** an adversary search of 30 minutes, which reported it as a violation of safety.

**Cause.** A mutated view change named a signer that is no member, and the adversary looked that signer up without a check. No code of a member was involved.
The next search found the same in the tactic `mislead`, for a cut with the inline requests of a non-member.

**Fix.** It ignores such a view change, and such requests.

**Test.** `TestAdversaryIgnoresAViewChangeOfAnUnknownSigner`, and `TestKnownStrategiesMeetTheirBounds/misled-origin-beside-non-members.json`.

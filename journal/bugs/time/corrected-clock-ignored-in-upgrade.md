# An upgraded member ignores the correction of a fast clock

**Found by** a model that tested the fixes of the confirmation. It is closed: it needed a council of two releases, and members of protocol 4 refuse all earlier ones.

**Symptom.** Beside members of 263f522, a member that started 30 s fast votes for no block after its clock is corrected, until it restarts. Its `/readyz` fails.

**Cause.** [An earlier fix](../membership/delayed-member-confirms-retired-keys.md) lets only a poll of the peers' clocks confirm a large step back, and 263f522 does not answer that.

**Why the fix stays.** To the member, timely blocks and a corrected clock look the same as delayed blocks and a clock that an adversary has stepped back. Trusting them let a used approval run again.
Only a round trip tells the two apart. The tips in a membership poll that began after the step would be one; that has not been tried.

**Test.** Its expected failure and its case were deleted, since such a council cannot run.

# Members that joined together under a hold never found the log's start

**Found by** a model, in the fix of [the start under a hold](start-under-a-hold.md).

**Symptom.** More than f new members asked for deleted segments for ever.

**Cause.** A member with a gap takes the (f + 1)-th lowest of its peers' minimum indexes, and each of the new members claimed index 0.

**Fix.** A peer that lacks a segment gives no answer.

**Test.** `TestMembersThatJoinTogetherUnderAHoldFindTheStart`.

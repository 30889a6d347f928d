# Two conflicting votes more than two minutes apart left no proof

**Found by** a model that tested the documented limits.

**Symptom.** All honest members got both votes, 130 s apart, and none noticed.

**Cause.** The detector expired every statement by age, although few stay unsettled.

**Fix, in part.** After two minutes an unsettled statement moves to an archive of the latest 1,024 from the peer that sent it. The bound is by sender,
so forgeries cannot evict what others sent. A key's statements go when it is replaced, or they would mask a conflict of its successor in the same slot.

**Cost.** At most 1,024 more statements in memory for each peer, and one lookup for each peer every 50 ms.

**What remains.** A faulty member can sign decoys without end, and pick the one that it later contradicts, so no bounded store catches every pair.
A settled statement still goes after two minutes; of those, only commit votes in stored QCs are compared later. Keeping the others would mean storing
every vote of every block. A restart empties the archive. Neither of those two was attempted.

**Tests.** `TestUnsettledStatementIsComparedLongAfterRetention`, `TestDecoysDoNotEvictTheStatementOfAnotherSource` and `TestStatementOfARetiredKeyDoesNotHideAConflict`.
`TestVotesMinutesApartAreFoundDespiteOwnDecoys` is the expected failure.

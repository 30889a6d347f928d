# Two conflicting votes more than two minutes apart left no proof

**Found by** a model that tested the documented limits.

**Symptom.** All honest members got both votes, 130 s apart, and none noticed.

**Cause.** The detector expired every statement by age, although few stay unsettled.

**First fix.** After two minutes an unsettled statement moves to an archive of the latest 1,024 from the peer that sent it. The bound is by sender,
so forgeries cannot evict what others sent. A key's statements go when it is replaced, or they would mask a conflict of its successor in the same slot.

**Cost.** At most 1,024 more statements in memory for each peer, and one lookup for each peer every 50 ms.

That left two holes: the sender's own decoys evicted its vote, and a restart emptied the archive.

**Second fix.** An unsettled statement that had an *effect* on the member is pinned: a proposal of its current view, an accepted new view, or a vote in a QC. The member appends it to
`data/evidence/statements-v1` once it is contradicted or 2 s old, and keeps the latest 65,536. No other kind of statement evicts one.

| Option | Result |
|---|---|
| Pin whatever the member has verified | Rejected. It verifies the votes of a bundle for any hash, and the proposals of the previous view's leader, so a Byzantine member could add 100 decoys a second. |
| Pin view changes | Rejected. They convict nobody, and would be most of the file. |
| A file for each signer, rewritten | Rejected. That is 31 fsyncs beside the WAL, 2 s after each failover. |
| One file that is appended to, and renamed when full | Chosen. A failover costs one small write, and nothing is written without a fault. A slot has no checksum, since its signature is verified before it is used. |

**What cannot be fixed.** A faulty member can sign decoys without end, and pick the one that it later contradicts, so no bounded store catches every pair. Decoys now hide only votes that
had no effect. A view under a Byzantine leader leaves at most about 1,400 pinned statements, so evicting one takes about 50 such views. A settled statement still goes after two minutes; of those, only commit votes
in stored QCs are compared later. Keeping the others would mean storing every vote of every block. A power loss within the 2 s loses a statement too.

**Tests.** `TestUnsettledStatementIsComparedLongAfterRetention`, `TestDecoysDoNotEvictTheStatementOfAnotherSource` and `TestStatementOfARetiredKeyDoesNotHideAConflict` cover the first fix.
`TestVotesMinutesApartAreFoundDespiteOwnDecoys`, whose first vote is now in a QC, `TestVoteInAnUnsettledQCIsComparedAfterARestart` and `TestStoredStatementIsComparedAfterARestart` cover the second.

# A leader's cuts of forgeries stalled every member, which restarted their timers

A model that tested the fifth release found it on real processes. Each cut had about 60 inline groups of non-members, with one invalid QC in each, and twelve cuts arrived at once.
A member built twelve empty blocks in one turn of 300 to 400 ms. It took that gap for a pause of its process, so no timer ended, and the leader censored every request.

**Cause.** Work that leaves no entry had no bound and no cost:

- Only a valid signature was cached, so every selection verified each forgery again, on the consensus goroutine.
- A cut could have 256 inline groups, each of which is a source with a forgery of its own.
- Only a block's entries counted towards the end of a turn.
- A named manifest of 6,144 obsolete statements, or of requests with IDs in the future, was checked in every block, under a correct leader too.
- A forgery that no job had verified ahead, such as a second copy, penalized nobody.

**Fix.** An input remembers a failed verification, together with the key or the membership under which it failed. Remembering only "forged" would split the members, since an invalid QC counts for nothing while its approval is recent.
An inline group of a non-member is a fault. A turn counts the selection's steps and the refused inputs. A block skips at most 256 unorderable requests of a source, and the origin of a dropped source is penalized.
That limit counts no ordered or expired input, because members differ in how many of those they have already forgotten.

**A fault in the first version of that limit.** A model that tested the fix found that those inputs still mattered, and had correct leaders replaced on real processes. A principal's runs were sorted by their next input, even an ordered one, and skipped lazily.
So two members with different committed heights could reach the limit in different runs, and build different blocks. A run now moves to its next candidate before it is sorted again.
With the limits reduced to a few inputs, 32 of 600 random chains diverged before that change, and none after it.

**What remains.** With the same cuts and only members as origins, the leader is replaced. With seven members on four cores, d had by then risen from 40 to 95 ms. It is not known how much of that a member with its own cores would see.

**Tests.** `TestSelectionsVerifyNoForgeryAgain`, `TestInvalidQCIsVerifiedOnceAndIgnoredWhileItsApprovalIsRecent`, `TestUnorderableInputsCostEachBlockFewChecks`, `TestInlineGroupOfANonMemberIsAFault`,
`TestLimitOnSkipsDoesNotDependOnTheCommittedHeight`, `TestForgerBehindAnotherCopyIsPenalizedOnce` and `TestCostlyEmptyBlocksAreBuiltInSeveralTurns`.

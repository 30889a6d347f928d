# A leader censored a request by showing its origin a block that was never committed

A model that tested the fifth release found it on real processes. The leader gave the origin of an inline request a cut with that request, and the other members the same cut without it.
The request timed out after 30 s, while 1,900 others were decided in the same view.

**Cause.** The pool marked the request as built until the view ended, so it never joined a batch, and no timer ran. Members compared votes and bundles with their own block, but not the QC, which is all that a member with a relay receives.

**Fix.** The pool queues an input again once another block is committed at its block's height. No later block of the view marks it as built, since the leader could otherwise repeat the trick before each batch.
A member that sees a prepare QC for another block than its own shows its cut to the signers, who then hold two cuts for one height.

**Tests.** `TestInputOfALosingBlockIsBatchedOnce` and `TestQCForAnotherBlockRevealsTheLeadersTwoCuts`.

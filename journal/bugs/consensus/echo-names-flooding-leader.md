# Honest members echoed a complaint that named a flooding member as the next leader

The model that fixed [the WAL's missing blocks](../storage/wal-lacks-unvoted-blocks.md) found it, when a change of the simulator's delays let a distrusted member lead.

**Cause.** A member skipped unusable leaders only in its own complaints. It echoed the (f + 1)-th highest target as it was, which could be the flooder's request for its own view.

**Fix.** Both kinds of target pass through `skipUnusableLeaders`.

**Limit.** A member still enters the highest view that a quorum asks for. A Byzantine member in that quorum can so get its own view, as it can by not flooding. The bounds of P7 count that view.

**Test.** `TestEchoedComplaintSkipsAFloodingLeader`.

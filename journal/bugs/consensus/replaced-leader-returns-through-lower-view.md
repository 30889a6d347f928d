# A replaced leader returned through a lower view after a seal

The simulator's [search](../../stability.md#the-search-of-the-final-code) found it as `seals-of-replaced-leaders`: a wait of 2.06 s against a bound of 1.62 s, in 5 of 32 seeds.

**Cause.** A correct leader committed the seal of the first of two Byzantine leaders, which restarts the order. Honest members asked for view 2, but a quorum with the Byzantine ones entered view 1.
The members then forgot that they had already replaced its leader, and gave it a new deadline.

**Fix.** For 2 s after such a seal, a member goes on complaining in every view below that of the successor. The limit keeps a member that had left its view alone from accusing later leaders.

**Tests.** `TestReplacedLeadersDoNotReturnThroughALowerView`, `TestReplacementBeforeAnOldSealDoesNotAffectTheNextLeader`, and the strategy in `TestKnownStrategiesMeetTheirBounds`.

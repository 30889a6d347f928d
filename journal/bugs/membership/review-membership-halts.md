# A disk failure between a membership proposal and its review halted the council for good

A model that tested the operator's tools proposed to replace one of four members, wiped another, and approved the proposal. Two observers remained, and no quorum to admit them.

**Cause.** Only the proposer checked that the voters were a quorum of the new membership, up to seven days before it took effect.

**Fix.** `review --approve` runs the same check after its prompt, with `--force` to override it. The check also stopped counting convicted members and those that are not ready.
Letting a new key vote at once would also avoid the halt, but nothing proves that a key has never signed, so safety won.

**Remainder.** A disk that fails between the check and the new members' rejoin is fault number f + 1.

**Test.** `TestReviewRefusesMembershipWithoutAQuorumOfVoters`.

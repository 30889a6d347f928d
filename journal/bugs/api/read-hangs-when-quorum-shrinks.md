# A read never ended if the quorum shrank to its number of answers

A model found it by removing one of seven members while clients could reach only four. 7 of 58 lists of leases waited until their timeout, long after the network had healed.

**Cause.** Only an answer ends a call, and the router asked as many members as the required number exceeded the largest group of equal claims. A removal lowered the quorum from 5 to 4,
so a call with 4 claims asked nobody again. That held for every call that needs agreement. The claims of the removed member also counted towards the new, smaller quorum.

**Fix.** A call that has not ended always needs at least one more answer, and only the claims of the current membership's members count.
Ending the call inside `SetMembership` would have needed a second way to deliver a result, in the client and in the simulator.

**Tests.** `TestReadEndsAfterTheQuorumShrinksToItsNumberOfAnswers` and `TestClaimOfARemovedMemberIsNoPartOfTheNewQuorum`.

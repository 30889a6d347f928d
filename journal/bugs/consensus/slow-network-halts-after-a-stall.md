# On a congested network, a short stall halts the council for as long as the congestion lasts

**Found** by a model that tested the members under network faults. The fifth release has it too.

**How it showed.** At round trips of 1.4 s, four members decided every request. After a pause of 6 s they decided nothing, and went through view after view, until the delay was removed.

**Cause.** After 5 s without a block, a member accepts no cut or vote until a poll has confirmed the membership. A confirmation lasts for 5 s from the poll's start.
Each poll opened new streams, and so took three round trips. The member then accepted messages for 0.8 s in every 4.2 s, which is less than one commit takes.

**Fix.** `statesync.SuccessorClient` keeps a peer's stream for the next poll if its answer took 500 ms or more, for 3 s and only under the same membership. A poll then takes one round trip, and the confirmations overlap.
A longer lifetime would also have ended the halt, but it is the time for which leaked keys can be accepted. A fast network opens and closes its streams as before.

With that pause, 30 calls got no answer in 60 s before the fix, and none after it. At round trips of 1.8 s every call is answered too. From 2 s on, a poll's answer exceeds its timeout, and the member logs that it cannot confirm the membership.

**Test.** `TestSuccessorClientKeepsOnlyASlowPeersStream`. For the round trips over 2 s, `TestSuccessorClientGetsAnAnswerOverRoundTripsOfOverTwoSeconds` is an expected failure.

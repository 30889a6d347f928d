# On a congested network, a short stall halts the council for as long as the congestion lasts

**Found** by a model that tested the members under network faults. The fifth release has it too.

**How it showed.** At round trips of 1.4 s, four members decided every request. After a pause of 6 s they decided nothing, and went through view after view, until the delay was removed.

**Cause.** After 5 s without a block, a member accepts no cut or vote until a poll has confirmed the membership. A confirmation lasts for 5 s from the poll's start.
Each poll opened new streams, and so took three round trips. The member then accepted messages for 0.8 s in every 4.2 s, which is less than one commit takes.

**Fix.** `statesync.SuccessorClient` keeps a peer's stream for the next poll if its answer took 500 ms or more, for 3 s and only under the same membership. A poll then takes one round trip, and the confirmations overlap.
A longer lifetime would also have ended the halt, but it is the time for which leaked keys can be accepted. A fast network opens and closes its streams as before.

With that pause, 30 calls got no answer in 60 s before the fix, and none after it. At round trips of 1.8 s every call is answered too.

**Test.** `TestSuccessorClientKeepsOnlyASlowPeersStream`.

## Round trips over 2 s

Two fixed timeouts of 2 s remained: that of a poll's answer, and that of a TCP dial, with which no stream or connection could open at all.
The first is now 3.5 s. The second is short so that a lost SYN does not delay the recovery from a partition, so a dial is still repeated after 2 s, but the first one stays open for 4 s.
As a cost, a poll turns to a silent peer's API after 4 s instead of 2.

These are single runs of `bulwark-lab run --wan` with four sites of one member, one request a second, and a pause of all members for 7 s.

| Round trip | Calls answered | Longest wait |
|---|---|---|
| 2.2 s | 46 of 46 | 21.7 s |
| 2.8 s | 46 of 46 | 27.3 s |
| 3.4 s | The council does not start, since a first poll takes three round trips and has 10 s. | |

Still longer timeouts would gain little. A confirmation lasts for 5 s from its poll's start, and a cut must arrive within 3 s of its time, which through a relay is a round trip. Both limits protect against attacks.

**Tests.** `TestSuccessorClientGetsAnAnswerOverRoundTripsOfOverTwoSeconds` and `TestDialOutlastsALongRoundTripAndRepeatsALostSYN`. `TestSuccessorClientGetsAnAnswerOverRoundTripsOfFourSeconds` is an expected failure.

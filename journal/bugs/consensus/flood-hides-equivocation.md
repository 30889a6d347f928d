# A member's own flood hid its conflicting votes

A model that tested the release found it. A member sent decoys, and then hundreds of conflicting votes, and nobody held a proof. The scenario `incident` had missed convictions for the same reason, and had lost its equivocation.

| Cause | Fix | Test |
|---|---|---|
| Each invalid decoy cost its sender 32 tokens without a lower bound, and a conflict was verified only for a token. One frame bought two minutes. | Only an invalid signature that is found on arrival costs a token of that limiter, which has no debt. Without a token, a statement waits. | `TestPairIsFoundAfterItsSignersForgeries`, `TestPairIsFoundRightBehindItsSignersForgeries` |
| A full backlog refused a vote of the current view like a decoy for a distant one. | Such votes overflow, and the latest other statements are still compared. | `TestSplitVotesAreLoggedDuringTheSignersFlood`, `TestPairAtOneMemberIsFoundDespiteFullBacklog` |
| Votes from bundles were queued without a bound, and expired before their turn. | They overflow too. | `TestSplitPairIsFoundAmongFalseVotesForEveryRound` |
| False votes in an honest relay's bundles used up the limit for its gossip. | The two have separate limits. | `TestForwardedVotesDoNotUseUpTheGossipOfTheirRelay` |
| The reader paused for 1 s after every frame of an ignored peer, so its votes waited behind thousands of forgeries. | It pauses at most once in 9 s. | `TestFramesOfAnIgnoredPeerAreStillRead`, and the test of `incident`, which then passed 20 of 20 runs |

[The design](../../evidence-under-floods.md) has the options and what remains.

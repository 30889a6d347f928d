# A member that returned with an empty disk stalled a council that needed a slow voter

A model that tested the core ran three of four members, one with fsyncs of 700 ms, and then started the fourth with an empty disk. It stayed an observer, the view
rose by over 50 in 100 s, and the log stopped for up to a minute at a time.

**Cause.** The timeouts follow the slowest member of the fastest quorum, and that ranking included members that do not vote. The observer took the slow
voter's rank, so the others' deadline fell from 5 s to 250 ms. The leader also proposed the rejoin long before the slow voter would vote for it.

**Fix.** While a quorum votes, a peer that has not voted for 2 s is left out of the ranking. Leaving it out at once would let a leader raise the timeouts by pushing honest
members into a short catch-up. An observer also no longer counts towards the quorum that a member must hear before it judges its leader.

That passed the tester's case, but not the simulated one. A rejoin waits for 15 s under one leader there, and leaders were replaced every 5 to 12 s with "proposal has expired",
for blocks that were over 3 s old but about to commit. A block now counts as expired only if it has no prepare QC, and the last timely votes have had d to arrive.

**Cost.** A proposal that really has expired is noticed d later, which is 40 ms on the national WAN.

**Tests.** `TestObserverRejoinsBesideASlowVoter` in `internal/sim`, `TestDelayIgnoresPeersThatDoNotVote` in `internal/peers`, and
`TestTimersRestartAfterTheMembersOwnFault` in `internal/pacemaker`.

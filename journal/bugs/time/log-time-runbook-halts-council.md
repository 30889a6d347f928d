# Restarting members in turn after correcting their clocks halted the council

A model that tested durability started all members an hour ahead, corrected the clocks and restarted one member at a time. Decisions stopped at the second of 4.
A restarted member estimated the log's lead in steps of 20 s, the others kept their time, and votes allow a difference of 3 s.
The simulator showed the same halt at 5 s, where there is no lead at all.

The estimate is now only a starting value. While the log is ahead of a member, it polls its peers and takes the latest council time that f + 1 members have reached.
Once f + 1 have restarted, the others adopt their corrected wall clocks and keep their council time as a lead. A member that starts over 6 s slow also gets its peers' time.

The first version let any f + 1 peers raise the lead, so f + 1 wrong clocks could have taken the log further ahead for good. Peers whose clocks disagree
with a member's own now take it beyond the tip only as a quorum. Taking the lead from committed blocks was rejected, since a halted council has none.

Cost: each member sends each peer one request a second while the log is ahead. In that state f Byzantine members and one more with a wrong clock can move the log's time.

Tests: `TestRollingRestartAfterClockCorrectionKeepsDeciding`, `TestLeadIgnoresFalseAndWrongPeerTimes`. `TestCouncilDecidesWhileTheLeadEnds` guards the return to normal time.

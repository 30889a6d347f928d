# A clock that was wrong at a member's start halted a bare quorum after its correction

A model that tested the documented limits stopped one member of 4, started another 60 s ahead, and corrected that clock. Nothing was decided until the member restarted.
Only a commit could confirm a step of the wall clock, and a commit needed that member's vote.

A member with an unconfirmed step now asks its peers for their times each second (`clock.Poll`). It moves towards its wall clock if f + 1 of them agree with that,
and no further than they are. Each reply is an interval between the request and its arrival, so delay cannot move a clock.

Putting the time in heartbeats was considered. That changes a message that every healthy council sends, and a heartbeat that waited in a socket looks like a slow clock.

Costs:

- There are two new messages, sent only during a clock fault. A member of 263f522 logs each request as a malformed frame, and pauses that connection for 100 ms.
- Moving a member's time used to take a quorum. It now takes a step of its wall clock and f + 1 members that are Byzantine or started with that same wrong time.

A bare quorum in which over f members started with wrong clocks still needs their restart.

Tests: `TestBareQuorumResumesAfterClockCorrection`, `TestPeersConfirmAStepOnlyUpToAnHonestClock`.

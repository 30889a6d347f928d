# The timer of an overdue input loses time between ticks

**Found by** `TestLeaderThatKeepsOneMemberFromReportingIsReplaced`, after a change of routing moved the phases of the heartbeats.

**Symptom.** Members other than the origin complained after 13.4 s instead of 12.1 s.

**Cause.** A member without inputs of its own ticks only with heartbeats, up to 100 ms apart. The tick in which a block's allowance of T / 2 ends does not count, so each block could cost the timer another 75 ms.

**Fix.** A member ticks every 10 ms while it times an overdue input.

**Test.** The same.

# Repeated small steps of the wall clocks moved the log's time without a bound

A model that tested durability stepped all clocks ahead by 1 s, 90 times. The log followed, and `verify` refused new approvals. Steps back held the log's time still.
Each commit adopted any wall time within 1.5 s of the block, although such a block fits the old time just as well.

The sum of these steps is now limited to 1.5 s in either direction, and decays by 0.1% of the monotonic time. The sum is signed, so jitter between the two clock readings does not use it up.
Steps that peers confirm count in it too, or each member could add its own 1.5 s to the last one's. A block over 6 s from the member's time still confirms a step of any size.

Cost: if all clocks make several correct steps in one direction, the part beyond 1.5 s needs a restart, as a single large step does.

Test: `TestSmallClockStepsDoNotAccumulate`.

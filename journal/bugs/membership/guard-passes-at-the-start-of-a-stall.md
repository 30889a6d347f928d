# `put-members` passed its guard at the start of a stall of f disks

**Found by** a model that tested the guards.

**Symptom.** A replacement that was approved in the first seconds of a stall left no quorum, and the council halted until the disks returned.

**Cause.** A member reports that it votes until a write has waited for 5 s, and an idle one may not have tried a write yet.

**Fix.** The status has the wait of the oldest unfinished write. A change that lowers the fault margin is checked again after 2 s, in which even an idle member writes, and a member that has waited for over 1 s does not count.
A second check after 6 s would have needed no new field, but would have taken three times as long.

**Cost.** Such a proposal and its review each take 2 s longer. A key rotation does not. No check can cover a disk that stalls after it.

**Test.** `TestReplacementIsRefusedFromTheStartOfAStall`.

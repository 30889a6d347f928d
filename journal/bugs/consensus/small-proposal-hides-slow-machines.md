# A proposal of one change kept the timeouts short on slow machines

**Found by** a model that traced [the backlog of a split](backlog-times-leader-on-thousands.md) on 31 real members. It breaks P8.

**Symptom.** Members complained with a peak delay of 120 to 260 ms and d at its minimum of 40 ms, although d is to follow slow machines.

**Cause.** Members subtract from the peak delay what the leader's blocks can explain. A block with any checked change set counted as 3,072 units, which explains 614 ms.
The load had a small proposal every second or two, and each kept T at 250 ms for up to a second.

**Fix.** A change set counts 24 times its cost, so only one of 128 units or more explains as much as before. A leader still cannot raise d: one unit of a change set explains 4.8 ms, and is checked in under 1.

**Test.** `TestSmallChangeSetDoesNotHideSlowMachines`. On real members it was measured only together with [another fix](timed-requests-wait-behind-verification.md).

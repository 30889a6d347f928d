# Ten flooding members more than double the p99

**Open.** The scenario `ten-members-flood` of `TestTargets` showed it on real processes: 460 ms against 173.

**Cause, as far as traced.** Peers read a flooder slowly, so it forwards its clients' requests late, and [clients take time to leave it](../../client-retries.md#members-that-forward-late).

**Test.** `TestTenFloodingMembersAtMostDoubleTheP99` covers the members' part in the simulator, and passes. Floods of forged requests, ordered requests and repeated proposals raised a p99 of 73 ms to at most 87.
Its gateways use only honest members. `TestFloodingMembersThatServeClientsAtMostDoubleTheP99` is an expected failure: with gateways that may use the flooders, the p99 rose from 73 to 299 ms.

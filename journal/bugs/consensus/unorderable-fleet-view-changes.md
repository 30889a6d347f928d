# One fleet request replaced correct leaders for five minutes

A model that tested the decisions found it. A lease was ordered just before a fleet, and made it too costly. Every leader left the fleet out, and the members that had admitted it replaced 75 leaders.

**Cause.** `Check` cached its verdict by registry. `Build` computed it again, and also read the leases, the reviews, the cited fleet and the uploads.

**Fix.** Both call one function. It caches only the slow estimate, under a key that holds all the state that the estimate reads. This applies to every rules version, and changes no block.

**Tests.** `TestCheckAcceptsExactlyWhatBuildOrders`, which failed for leases, reviews and uploads.

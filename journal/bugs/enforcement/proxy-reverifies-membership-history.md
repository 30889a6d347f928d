# After many membership changes, a burst through `proxy` used approvals and ran nothing

**Found by** a model that tested the connectors (`enforcement/proxy_reverifies_membership_history`).

**Symptom.** With 60 changes in `council.json`, a request took 56 to 74 ms of CPU time. Of 250 at once on one core, up to 62 were redeemed and timed out before their action.

**Cause.** The guard verified every transition from the genesis, twice for each request.

**Fix.** It still reads the file each time, and parses it only if the bytes differ from the last valid ones. Concurrent calls share that parse.

**Costs.** A guard keeps one copy of the file in memory. This changes the path of a redemption.

**Test.** `TestPinIsParsedOnlyAfterItChanges`.

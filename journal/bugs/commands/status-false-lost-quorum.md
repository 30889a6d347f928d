# `status` showed every member as unreachable beside one silent member and an old `council.json`

A model that tested the operator's tools paused one member after a key rotation. `status` said that no request could be certified, while requests succeeded.

**Cause.** `Client.Status` asks again after it learns a membership or the council's clock. The first round waited for the silent member until the caller's
deadline, so all calls of the second failed.

**Fix.** A round is cancelled as soon as it is known to need a repeat, for either reason.

**Test.** `TestStatusFollowsMembershipChangeBesideFrozenMember`. Its first version rotated every key and passed without the fix, since a changed key closes the silent member's connection.

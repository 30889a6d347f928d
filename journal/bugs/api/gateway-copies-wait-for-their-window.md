# A gateway's withheld calls missed their timeout for copies

**Found by** a model that worked on the [timeout for copies](../../copy-timeout.md).

**Symptom.** Under a slow leader, a gateway with 760 calls a second waited up to 1.8 s for the calls that its member withheld.

**Cause.** A copy needed a slot in a window that starts at 64 copies and doubles with each round trip, even at its timeout.

**Fix.** Up to 512 further copies go at their timeout, unless the member has refused the principal or been overloaded, or the client has had no success for 1.2 s.

**Tests.** `TestCallsOfAGatewayReachTheHonestMemberByTheirTimeout` and `TestSuccessOfARefusedFloodReleasesOneWindowOfCopies`.

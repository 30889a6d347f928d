# A replay of a refused request starved its principal's later ones

**Found** by a model that read the builder, and confirmed in a unit test.

**How it showed.** A principal signs two fleets with a name such as `rtu/../1`, or two proposals that are too costly. Honest members refuse them, but a Byzantine origin lists them until they expire. Beside ten floods, the block left out that principal's next request.

**Cause.** The builder found the refusal only when it executed the request. That used the principal's turn and logged nothing, so the next block began with the same request.

**Fix.** The selection now drops an origin that lists such a request, as it does for any other name that is not canonical. From rules version 6, a fleet's names are checked with those of every request, before its estimate.
A proposal's cost is known once its change set has been prepared outside the consensus goroutine. A council on an earlier rules version still has the bug for fleets.

**Test.** `TestRefusedRequestsUseNoTurnOfTheirPrincipal`.

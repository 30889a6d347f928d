# Beside lying members, ten floods closed the inline path to everyone

**Found** by a model in the traces of `lie-colluders-light` on separate machines.

**How it showed.** Once the floods began, the typical request waited 136 ms for its cut instead of about 30.

**Cause.** The rate up to which requests go inline falls with the copies of a cut that the leader sends, which Byzantine members raise. Beside floods, only two thirds of that rate counted for the other principals, and those then include the busiest honest ones.
That run also counted their rate too high. The traces do not show which of the two closed the path.

**Fix.** The other principals get the whole rate, up to 6,000 units a second. So floods do not close the path to an incident's load that would have it without them.

**Test.** `TestTenFloodsDoNotCloseTheInlinePathToAnIncident`.

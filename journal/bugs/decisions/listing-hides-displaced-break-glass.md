# A responder's flood silently removed a use of break-glass from the listing

**Found by** a model that tested the documented limits.

**Symptom.** After 1,024 later uses by one principal, `pending --unacknowledged` omitted its first. Once those were acknowledged, it said that no use awaited an acknowledgment.

**Cause.** The state dropped a displaced row without a trace, and the listing still claimed to be complete.

**Fix.** From rules version 6 one row for each principal counts its displaced uses, with their range of indexes. No flood displaces that row. The listing shows it, with the `audit report` command that lists those uses.

**What remains.** A displaced use [cannot be acknowledged](../../break-glass-acknowledgment.md#the-limit-of-1024-uses).

**Tests.** `TestDisplacedUsesOfBreakGlassStayCountedForTheirPeriod`, `TestListingOfUnacknowledgedUsesSaysWhatItOmits` and `TestOneMemberNeitherHidesNorInventsDisplacedUses`.

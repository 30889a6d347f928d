# A responder's flood silently removed a use of break-glass from the listing

**Found by** a model that tested the documented limits.

**Symptom.** After 1,024 later uses by one principal, `pending --unacknowledged` omitted its first. Once those were acknowledged, it said that no use awaited an acknowledgment.

**Cause.** The state dropped a displaced row without a trace, and the listing still claimed to be complete.

**Fix.** From rules version 6 one row for each principal counts its displaced uses, with their range of indexes. No flood displaces that row. The listing shows it, with the `audit report` command that lists those uses.

Uses that the earlier rules had displaced stayed hidden. On real members that were upgraded with 9 of them, the listing said nothing, and after one more use it counted 1. The state has no trace of them, so the switch
to version 6 gives a row without a first index to each principal that has half of its limit. The line then says that its number omits them, and its command covers the log from index 0.

**What remains.** A principal that had under half of its limit at the switch, after hundreds of acknowledgments, gets no such row. A displaced use [cannot be acknowledged](../../break-glass-acknowledgment.md#the-limit-of-1024-uses).

**Tests.** `TestListingSaysThatEarlierRulesMayHaveDisplacedUses`, `TestDisplacedUsesOfBreakGlassStayCountedForTheirPeriod`, `TestListingOfUnacknowledgedUsesSaysWhatItOmits` and `TestOneMemberNeitherHidesNorInventsDisplacedUses`.

# `--break-glass` omitted the uses of a break-glass approval

**Found by** a model that tested the audit filters.

**How it showed.** `audit search --break-glass` and the export listed an approval without its redemption.

**Cause.** The filter tested the flag of the entry's own request, unlike the other filters, which test the cited one.

**Fix.** A subject has the flag. The use of a fleet does not repeat it, so under this filter the linker looks up the approval, by its related index or by the time in its ID. Other filters read no more than before.

**Test.** `TestBreakGlassFilterMatchesTheUsesOfItsApprovals`.

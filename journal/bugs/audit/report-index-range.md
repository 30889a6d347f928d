# `report --from` omitted earlier requests that the range acts on

**Found by** a model that tested the audit commands.

**Symptom.** `--since` listed an approval that was redeemed in the range, and `--from` at the same entry listed nothing.

**Cause.** Earlier requests were recognized by a comparison with `Since`, and the second scan kept `FromIndex`.

**Fix.** Both scans now meet at the range's first index, however it was given.

**Test.** `TestReportJoinsReviewsDecisionsAndUses`. Its row for `FromIndex` had expected the omission, and now expects the earlier request too.

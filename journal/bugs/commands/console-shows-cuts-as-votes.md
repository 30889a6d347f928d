# The console showed two cuts as votes of epoch 0

**Found by** a model that read the code, as a lead.

**Symptom.** The overview said `conflicting prepare statements in epoch 0, view 4294967298`.

**Cause.** Only `evidence` knew [how a cut is signed](../../cuts-as-evidence.md).

**Fix.** Both use `Statement.ParseCut`. Members of the fifth release logged such evidence under rules version 5, and after their upgrade it convicted, and passed `audit replay --full`.

**Tests.** `TestEvidenceOfTwoCutsNamesTheirEpochAndView` and `TestTwoCutsConvictUnderEveryRulesVersion`.

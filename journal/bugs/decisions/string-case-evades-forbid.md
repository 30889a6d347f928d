# `"ALL"` evaded a forbid on `"all"`

**Found by** a model that reviewed the rule for types.

**Cause.** Cedar compares strings exactly, and a device may not.

**Fix.** From rules version 6, the [guard of a test for equality](../../context-types.md) also fails for a string that differs from a compared one only in the case of ASCII letters.
A policy that compares the field with that very spelling lifts it, so `MW` and `mW` can both exist. The compiled predicates leave that case to Cedar; my first version forgot them, and changed nothing for the simplest policies.

**Rejected.** Comparing without regard to case would also widen permits. Unicode folding changes between versions, which a replay cannot allow.

**Left.** `like` patterns and a device's synonyms. A misspelled name whose right spelling is in no policy and no registration looks like a correct name of something new, so only a case of `policy test` can show it.

**Tests.** `TestStringInAnotherCaseEvadesNoRestriction` and `TestStringInAnotherCasePassesIfAPolicyExpectsIt`.

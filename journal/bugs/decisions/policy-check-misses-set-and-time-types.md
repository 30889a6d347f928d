# `policy check` missed type mismatches in sets and times

**Found by** a model that tested rules version 4.

**Symptom.** It passed `["3"].contains(resource.level)` for an integer, which disables a `forbid`, and `Request::"current".time.toTime() > 18`, which denies every request.

**Cause.** The checks knew only a binary comparison of an attribute with a literal.

**Fix.** Both use `listEqualities`, which also covers `contains`, `containsAny` and `containsAll`. The methods of a datetime or a duration have fixed result types, as built-in attributes do.

**Costs.** The commands refuse a few more policies. Decisions are unchanged.

**Tests.** `TestFindProblems` and `TestFindRequestProblems`.

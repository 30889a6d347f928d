# `policy check` missed an attribute in a set literal

**Found by** a model that tested the fixes.

**Symptom.** It accepted `["1"].containsAny([resource.frozen])`, which is never true.

**Cause.** For `containsAny` and `containsAll`, `listEqualities` listed only whole operands.

**Fix.** It also lists the elements of a set literal, and the check covers every attribute among them.
The first fix left out `contains`, as a second model found (`tools/policy_check_misses_set_contains`), and `==` between two set literals. Both now use the same pairing.

**Costs.** None.

**Tests.** `TestFindProblems` and `TestBuiltInAttributeInASetLiteralIsTypeChecked`.

# `policy check` accepts `resource.frozen == "true"`

A model that tested the rules found it: `test/cases/rules/policy_check_misses_frozen_type`. The forbid never matched, so a frozen resource was approved.

**Cause.** The check of the registry skips built-in attributes, and the check of the text knew only those of `Request::"current"`.

**Fix.** `findComparisonProblem` also knows the types of `resource.frozen`, `resource.path` and `principal.name`.

**Cost.** The commands refuse such a policy. One that is in force decides as before.

**Test.** Rows of `TestFindRequestProblems`.

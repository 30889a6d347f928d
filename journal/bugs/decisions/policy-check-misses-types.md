# `policy check` missed comparisons of different types

**Found by** a model that tested the rules (`rules/policy_check_misses_duration` and `rules/untyped_yes_disables_forbid`).

**Symptoms.** `Request::"current".time > duration("18h")` was installed, and denied every request in its scope.
`yes` in an untyped CSV column became a string, so a forbid on `resource.critical == true` never matched, and no check said so.

**Causes.** A call, a set or a record did not count as a literal. The check of the registry reported only evaluation errors, and Cedar's `==` gives none.

**Fix.** `findLiteralType` knows those forms. The check of the registry reports an equality that an attribute's type cannot satisfy, unless the same policy also compares that attribute with its own type.

**Rejected.** Refusing `yes`, `no`, `y` and `n` in untyped columns would break files with `NO` for Norway or `N` for north, and miss `critical:int`.

**What failed.** The first fix stopped at a mismatch, which hid a later evaluation error from a dry run, as a model that tested it found
(`rules/type_mismatch_hides_new_failure`, `TestTypeMismatchHidesNoOtherProblem`). The check now reports both.

**Cost.** `policy check` and `--dry-run` exit 1 in these cases. No decision changes.

**Tests.** Rows of `TestFindRequestProblems` and `TestFindProblems`.

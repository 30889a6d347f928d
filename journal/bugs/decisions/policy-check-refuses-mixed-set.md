# `policy check` refused a satisfiable test of a set literal

- **Found by** a model that tested the [check of attributes in a set](policy-check-misses-attribute-in-set.md).
- **Symptom.** With a boolean `critical`, it refused `[resource.critical, context.mode].contains("on")`, which can be true.
- **Cause.** Every element needed a matching type, although one suffices for `contains`, `containsAny` and the receiver of `containsAll`.
- **Fix.** Those report a mismatch only if no element can match. `==`, `!=` and the argument of `containsAll` still check each element.
- **Test.** `TestSetLiteralNeedsOnlyOneElementOfAMatchingType`.
- **Cost.** A mistyped element is not reported beside one of a matching or unknown type. Decisions do not change.

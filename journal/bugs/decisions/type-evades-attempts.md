# A value of another type evaded `@attempts` and `@max_delay`

A model that tested the release found it. With `mode=02` a command ran five times, although a permit on `mode == 2` allowed one attempt.

**Cause.** Only permits with the older annotations counted as restrictions, so the others got no type guard, and the check against the registry only warned about them.

**Fix.** `Set.markRestrictions` decides that once, for the guards and for the check. It also counts a permit without `@passkeys` beside one with it. The guards change from rules version 6.

**Test.** `TestValueOfAnotherTypeEvadesNoNarrowPermit`, for an action, a fleet and a later window.

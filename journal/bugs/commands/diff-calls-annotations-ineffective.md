# The reviewer's diff said that three annotations have no effect

**Found by** a model that tested the commands with real members.

**Symptom.** A proposal that added `@attempts`, `@passkeys` or `@max_delay` was shown with "the annotation has no effect", although each loosens its permit.

**Cause.** The compiler parsed those three beside `parseObligation`, which alone the comparison asked.

**Fix.** `parseObligation` has all of them, and takes the rules version.

**Test.** `TestComparisonCallsNoObligationIneffective`.

# The guide's recipe showed the wrong policy for a request in the block of a policy change

**Found by** a model that tested the audit commands.

**Symptom.** An approved request appeared beside a policy that forbids it.

**Cause.** A change takes effect at its entry, and all entries of a block have one time. `--at` could select only whole blocks.

**Fix.** `--at` also takes an index, and shows the state before that entry. The guide uses `decision_index`.

**Test.** `TestStateBeforeAnIndexHasThePolicyOfItsDecision`.

# A flooder's true vote that came over 2 s after its false one left no proof

**Found by** a model, in the fix of [the flood that hid an equivocation](flood-hides-equivocation.md).

**Cause.** A member compared the overflow from its peers with the statements that it held at that moment, and then dropped it.

**Fix.** It keeps the votes that contradict a block that it has built, and verifies one vote of each frame. [The design](../../evidence-under-floods.md) has the options.

**Tests.** `TestTrueVoteMeetsAnOverflowThatWasBroadcastBeforeIt`, `TestOverflowOfAForgerIsNotRetained` and `TestOverflowForNoBuiltBlockIsNotRetained`.

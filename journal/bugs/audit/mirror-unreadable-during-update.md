# After a membership change, an update made the whole mirror unreadable

**Found by** a model that tested the audit commands.

**Symptom.** Until the copy ended, every reader refused the mirror's tail as certified by retired keys.

**Cause.** The manifest gets new transitions before the blocks that lead to them.

**Fix.** A reader follows only the mirror's transitions up to its tail.

**Test.** `TestForgedContinuationDeletesNothingThatWasVerified` reads the mirror after such a failed update.

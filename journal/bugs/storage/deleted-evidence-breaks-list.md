# `evidence list` failed for good once any evidence had been deleted

**Found by** a model that tested the fifth release.

**Symptom.** It waited 10 s and exited 4, and did not show a conviction of the same day either.

**Cause.** The state keeps every conviction, a member proved the entry of each, and the first deleted entry failed the page.

**Fix.** A member proves only the retained entries. The state also has the evidence itself, which verifies without its entry, so `evidence list` shows and saves that too.
Whether evidence convicts depends on its index, which no certificate covers any more, so more than f members must state the same one.

**Tests.** `TestEvidenceIsListedAfterTheDeletionOfItsEntry`.

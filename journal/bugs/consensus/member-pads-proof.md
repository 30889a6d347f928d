# A member padded an honest redemption to 56 KiB in the log

A model that tested the fifth release found it on real processes. The leader attached to each redemption of a recent approval a proof with 56 KiB of transitions that nobody had signed. Every one was logged, and its principal was charged for it.

**Cause.** No signature covers a proof. Its transitions were only parsed, and it was logged even if the approval needed none.

**Fix.** A proof with transitions makes its batch or inline group malformed, and a block takes the use of a recent approval without its proof. Both are rules of the selection, so earlier logs replay unchanged.
The second rule drops the proof and not the copy, because an honest origin also attaches one to a recent approval whose certificate is invalid.
A member can still attach one plain proof, of at most a certificate's size, to the use of an older approval that carries a valid certificate, if no shorter copy is in the same cut.

**Tests.** `TestBlockLeavesOutTheProofOfARecentApproval` and `TestUseThatNeedsAProofIsOrderedOnlyWithoutPadding`.

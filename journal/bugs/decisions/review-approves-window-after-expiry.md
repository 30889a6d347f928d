# Reviews approved a window after the requester's expiry

A model that tested the release found it. The expiry was set while the request was pending, and the approval passed the offline check.

**Cause.** Only a new request was compared with the start of its window.

**Fix.** From rules version 6, `checkPendingSigner` does so for the last review, the recheck and the reported blocking reason. It also applies to approvers, whose expiry makes an approval unusable in the same way. So does that of any of their keys, which a model that tested the fix found.

**Test.** `TestNoReviewApprovesAWindowAfterTheRequestersExpiry` and `TestApprovalOfAReviewerWhoExpiresBeforeTheWindowDoesNotCount`.

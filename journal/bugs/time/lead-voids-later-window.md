# A later window never opened in a log that was ahead

A model that tested the next release found it. The request was approved, and its redemption was too early until it was too late.

**Cause.** The window opens by the earliest candidate for the true time, and closes by the log's.

**Fix.** A request whose window would be empty is denied, with the cause. Adding the lead to the expiry was rejected: the lead shrinks or can vanish, and the window would then be longer than the policy allows. A window that is longer than the lead is still shortened by it.

**Test.** `TestLaterWindowIsDeniedIfATimeLagOrLeadLeavesNothingOfIt`.

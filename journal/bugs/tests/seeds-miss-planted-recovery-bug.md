# The default seeds caught a planted bug only by luck

CI found it: `TestPlantedBugs/no_wait_for_recovery_replies` failed after unrelated fixes to the members had changed the simulator's schedules.

**Cause.** The bug shows only if a member with a rolled-back disk signs before its peers' recovery replies arrive. None of the 240 default seeds has that any more. A run of 1,200 reported only seed 293.

**Fix.** `TestRolledBackMemberWaitsForRecoveryReplies` withholds the replies. The planted bug must fail that scenario with the same violation, `vote after loss`. More seeds were rejected, since the next change of timing could lose them too.

The same happened later to `new view that ignores a lock`, which `TestNewViewWithoutTheHighestLockIsRefused` now catches.

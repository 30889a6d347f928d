# A slow `council update` replaces a later membership with a retired one

**Found by** a model that tested the clients.

**How it showed.** While the update's answers were delayed, a rotation committed and `exec` stored it. The update then wrote membership 0 back, and `verify` accepted the retired keys again.

**Cause.** The command wrote the file without the lock and the merge that `enforce` used.

**Fix.** `pinfile.Store` has both, for `council update`, `enforce`, members and the cache of `request`. It creates the lock file readable by all, so that root's update does not lock a device out.

**Test.** `TestStoredMembershipOnlyMovesForward`, and `TestSlowCouncilUpdateKeepsLaterMembership` for the command.

# The guard told an operator to wait for evictions that had happened

**Found by** a model that tested the storage (`storage/guard_assumes_local_copy_on_earlier_release`). It came with [another fix](../membership/removal-trusts-unverified-object.md), and was never released.

**Cause.** A member of an earlier release does not report its evictions, so its status is that of one with the whole log on its disk. The refusal stated that as a fact, and its first remedy could not work.

**Fix.** The message says that the member may have those entries, and to upgrade it. The refusal stays, since such a member can really have the last copy, and the changelog has the step.

**Test.** It was deleted with that check, which the [holders](../../segment-holders.md) replace.

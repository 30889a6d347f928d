# A removal trusted archive objects that nobody had verified

**Found by** models that tested the storage and the runbooks. This is the remainder of [an earlier fix](../storage/truncated-object-counts-as-whole.md).

**Symptom.** An overwritten object of an evicted segment counted as whole for up to 30 days, and a truncated one for a day. Meanwhile a replacement could remove the member with the last intact copy.

**Cause.** The periodic check ignored everything in the listing but the names, since a member could not know an object's size: members store different QCs.
The guard counted one shared object as a copy for each member that had evicted the segment.

**Fix.**

1. Each verification stores the object's size, ETag, modification time and storage class in `log/verified-copies`. Each check lists all evicted objects and verifies those that differ. The log is not whole meanwhile.
2. Bit rot and a policy that refuses one object change no listing. So the guard refuses to remove a member whose disk has entries that every staying member has evicted.
   The operator lets that member evict them, which verifies and repairs their objects, or stops it and keeps its disk.

**Rejected, without building them.** A download of the whole archive before each membership change takes 3.6 days for 10 TB, and would delay the removal of a compromised member.
Requiring f + 1 local copies would refuse each replacement of one of a few members without a retention, and `--force` also disables the check of the quorum.

**Cost.** One listing request for each 1,000 evicted segments every 20 s. After an upgrade or a move of the bucket, a member downloads its evicted segments once, and its log is not whole meanwhile.
The status has two more fields. A faulty member can claim a local copy, so that its removal needs it stopped or convicted, or `--force`.

**Left open then, and since [fixed](../../retiring-members.md), which also deleted the guard.** Damage or a refusal that leaves the listing unchanged still waits for a read, the probe's turn or the scrub.
The last intact copy can then leave if its member is stopped or convicted, or if a staying member falsely reports a local copy, as one of an earlier release does.
`TestDamageWithAnUnchangedListingFailsTheVerification` has replaced its expected failure.

**Tests.** `TestFirstCheckFindsAnObjectThatChangedDuringARestart`, `TestCheckDownloadsOnlyUnverifiedVersions`, `TestChangedObjectIsUnavailableWhileItIsRefused` and `TestRemovedMemberRetiresOnlyOnceItsLastIntactCopyIsRestored`.
The cases are `storage/overwritten_object_counts_as_whole` and `storage/replacement_removes_last_local_copy`.

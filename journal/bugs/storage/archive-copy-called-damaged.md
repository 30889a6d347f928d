# After a deletion, an intact copy of the archive was called damaged

**Found by** a model that tested the fifth release.

**Symptom.** `audit replay --source COPY` exited 1 with `no segment starts at height 0`, for up to 45 minutes a day at the normal load and for months on a quiet council.

**Cause.** The members delete by their newest snapshot, whose digest entry is often still in `active`. The copy had that snapshot, but nothing that certified it, and so no proof of the expiry.

**Fix.** A member uploads the certificate of that entry beside the snapshot, and again after a membership change. An auditor accepts it only from the latest membership.
A copy that was made before this fix needs that file, or the later segment.

**Rejected.** Deleting the objects only once that segment is archived would keep expired entries for months on a quiet council.

**Tests.** `TestCopyOfTheArchiveProvesItsStartWithACertificate` and `TestCertificateOfTheNewestSnapshotFollowsADeletion`.

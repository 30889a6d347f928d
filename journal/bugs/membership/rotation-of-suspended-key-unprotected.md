# `resume` reactivated a key whose revocation was pending

A model that tested the decisions found it. A key was suspended when `rotate-key` was proposed, and then resumed. After a later suspension and resumption of its principal it got an approval.

**Cause.** A pending revocation was recorded only for an active key, and not at all if it was proposed before version 3.

**Fix.** Version 4 records it for every key that is not revoked. The switch records the revocations of the proposals that are then pending.

**Tests.** `TestPendingRevocationOfASuspendedKeyIsRecorded`.

# A key rotation kept a valid proof out of the log

**Found by** a model that tested the documented limits.

**Symptom.** After a rotation, `evidence verify` called the member convicted, while `evidence submit` was refused. Members also dropped the proofs that they held at the rotation.

**Cause.** Rules 2 and 3 refuse evidence against a retired key, because that key may have leaked. That argues against blaming the member, not against a record.

**Fix.** Rules 4 log it once for each key, and members keep a proof until it is logged, whatever becomes of the key. It has no effect on the member, since nothing dates
the signatures. `Evidence.ConvictsAt` tells the two kinds of entry apart for `evidence list`, the console and `notify`. `evidence verify` prints `RETIRED KEY`.

**Cost.** Whoever holds a retired key can add one entry. A notifier of an earlier release reports that entry as a conviction.

**Tests.** `TestProofIsLoggedAfterItsKeyIsRotated`, `TestProofOutlastsARotationUntilItIsLogged` and `TestOnlyEvidenceLoggedBeforeTheRotationIsAConviction`.
`TestMembershipChangeSealsOncePerBlock` now expects the entry under rules 4. `TestRetiredKeysProveNothing` now runs under rules 2 to 4: it keeps the refusals
under 2 and 3, and requires under all that the current key is not convicted.

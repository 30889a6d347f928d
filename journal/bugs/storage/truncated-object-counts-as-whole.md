# A truncated or deleted object counted as part of a whole log

**Found by** models that tested the storage and the runbooks.

**Symptom.** A truncated object of an evicted segment went unnoticed until its scrub, for up to 30 days. A deleted one waited for its turn in the probe, for a day with 17,000 segments.
Meanwhile a replacement could remove the member with the last copy. An eviction could not, since it downloads the object first.

**Cause.** The probe read an object's first byte, and only that of about six objects every 20 s.

**Fix.** It reads the footer, and compares one page of the listing with the evicted segments. A deletion among 17,000 is noticed within six minutes.

**Cost.** One listing of up to 1,000 objects every 20 s.

**Remainder.** A truncation still waited for the object's turn, and other damage for the scrub. [A later fix](../membership/removal-trusts-unverified-object.md) covers most of that.

**Tests.** `TestCheckFindsATruncatedObject` and `TestCheckFindsADeletedObjectBeforeItsTurn`.

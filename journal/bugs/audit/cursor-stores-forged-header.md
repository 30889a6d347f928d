# A forged header in a cursor kept an export or a replay from resuming

**Found by** a model that tested the audit commands.

**Symptom.** After one run against a forging source, every run against honest members failed too.

**Cause.** The cursor held the hash of a header that only a later link would have authenticated.

**Fix.** Under retired keys an export checks the cursor's root against the tip and resumes by index, since its entries were authentic. A replay also
vouches for headers, so it starts again. It does so only once the source's own chain from that height has reached a membership change; otherwise a
faulty member could erase days of progress.

**Test.** `TestCursorWithAForgedHeaderResumesFromHonestMembers`.

# One forged answer during a repair left a mirror unrepairable

**Found by** a model that tested the audit commands.

**How it showed.** A bit flipped in a mirror's `active`. During the repair, one member served headers that retired keys had signed. Every later update from honest members exited 1.

**Cause.** A mirror stores retired frames before it has reached the seal that authenticates them. The clean-up cut the copy at the manifest's tail, and a repair writes below that.
Forged frames have valid QCs, so they passed for intact, also in the segments of a gap. Without a manifest the same clean-up deleted the whole mirror.

**Fix.** After a broken link, `discardForgedFiles` walks the files backwards from the headers that are known to be authentic: the tip, the seals and the manifest's tail. It downloads only the heights between files
that do not link. It removes a file whose last header differs from the authentic one, after a source has served that file's heights. That needs no record of what an update wrote, so it also repairs a mirror after a crash.

**Rejected.** Cutting at the last seal would delete years of verified segments on one member's word.

**Cost.** After a forgery the mirror verifies its segments once more, and downloads the gap twice. Without a manifest, it reads up to the next seal.

**Tests.** `TestMirrorIsRepairedAfterAForgedRepair`, `TestMirrorDiscardsAForgedSegmentBesideTheAuthenticOne` and `TestForgeryDeletesNoVerifiedSegmentOfAMirrorWithoutManifest`.

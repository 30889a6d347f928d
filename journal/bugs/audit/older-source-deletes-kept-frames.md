# An update from an older source deleted a mirror's preserved frames

A model that tested the storage fixes found it (`test/cases/storage/older_source_deletes_kept_frames`). With one flipped bit each in `active` and `mirror.json`, `audit mirror` deleted 17 of 33 frames that its source did not have.

**Cause.** Every successful pass deleted the `damaged-N` files. Without a manifest, a pass succeeds even if it ends before them.

**Fix.** `RemoveDamagedSuffixes` searches each file for intact frames, and keeps it, with a warning, if one ends beyond the new tip.

**Test.** `TestOlderSourceDeletesNoPreservedFrames`.

**Cost.** Each pass reads the files that are kept.

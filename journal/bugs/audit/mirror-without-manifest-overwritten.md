# `audit mirror` truncated another council's mirror whose manifest was damaged

**Found by** a model that tested the audit commands.

**How it showed.** After one flipped bit in `mirror.json`, a run with a successor's `council.json` cut `active` to its genesis frame.

**Cause.** Only the manifest was compared with the source. The repair took every QC that it could not verify for damage. That also cut the same council's frames of a membership that the source did not know.

**Fix.** Without a manifest, `checkOrigin` reads the frames of `active` and the first of each segment before any file changes. It refuses another council ID and an unknown membership.

**Test.** `TestMirrorWithoutManifestIsNotRepairedFromAnotherLog`.

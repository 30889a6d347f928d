# A tile export does not repair a bundle and its tile that changed together

**Found by** a model that tested the audit commands.

**Symptom.** The export exits 1, asks for an empty directory, and has overwritten the parent tile.

**Cause.** The two files are compared only with each other, and parents are written before the root is checked.

**Fix.** Open, and not attempted. Check the root first, and descend with the source's tiles to the wrong leaves.

**Test.** `TestTileExportRepairsABundleThatChangedWithItsTile`, an expected failure.

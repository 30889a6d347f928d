# A tile export does not repair a bundle and its tile that changed together

**Found by** a model that tested the audit commands.

**Symptom.** The export exits 1, asks for an empty directory, and has overwritten the parent tile.

**Cause.** The two files are compared only with each other, and parents are written before the root is checked.

**Fix.** A parent that differs from its children, and each partial tile, is fetched and authenticated against the checkpoint. The export descends to
the children that differ, and writes only authenticated hashes. An update costs a few more tile reads, and a new export one for each 65,536 entries.

**Test.** `TestTileExportRepairsABundleThatChangedWithItsTile`.

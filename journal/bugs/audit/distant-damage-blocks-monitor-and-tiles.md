# A damaged frame stopped the monitor and a resumed tile export

- **Found by** a model that read the [fix for an export's cursor](distant-damage-blocks-resumed-export.md).
- **Symptom.** With one damaged frame in the only source, before the stored checkpoint, `audit monitor` and `audit export --format tiles` failed on every run.
- **Cause.** A source that lacks one frame refuses a whole tile. Both took their consistency proof only from tiles, and the export also fetched each new upper tile.
- **Fix.** Both use `isPrefix`, which falls back to frames. A resumed export computes its upper tiles from its own files and authenticates them against the checkpoint. It asks a source only if that fails.
- **Test.** `TestLostFrameBlocksNoDistantMonitorOrTileExport`.
- **Cost.** One more poll of the tip if no source serves the tiles, and more local hashing in a resumed export. The proof of a fork still needs tiles; without them the monitor fails as in an outage.

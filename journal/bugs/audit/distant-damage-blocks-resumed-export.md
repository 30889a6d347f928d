# A damaged frame before its range stopped an export from resuming

- **Found by** a model that tested the fixes: `test/cases/storage/distant_damage_blocks_resumed_export`.
- **Symptom.** An export with a cursor from before a key rotation exited 1 for a damaged frame far below its range. A new export of that range worked.
- **Cause.** `checkCursorRoot` read only tiles, and one damaged frame makes a source refuse a whole tile. A Parquet export calls it whenever it resumes.
- **Fix.** It uses `isPrefix`, which then takes the consistency proof from frames. The frame at the cursor is found by index, since the cursor's height may be missing or forged.
- **Test.** `TestLostFrameBlocksNoDistantCursor`.
- **Cost.** A search of the frames, only if no source serves the tiles.

# A failed repair hid a mirror's intact frames

- **Found by** a model that tested the storage: `test/cases/auditing/failed_repair_hides_intact_frames`.
- **Symptom.** One frame of `active` was damaged in a mirror and in its source. After `audit mirror`, `--source` read none of the later frames.
- **Cause.** The repair moves the rest of `active` to `damaged-N` before it has a replacement, and a `Copy` opened only `active` and the segments.
- **Fix.** When a read finds its frame missing or damaged, `Copy` searches `active` and every preserved file for an intact one. The auditor authenticates it like any other.
  The fix only reads. Delaying the move was rejected without an attempt, because it changes the code that truncates `active`.
- **Test.** `TestFailedRepairLeavesIntactFramesReadable`.
- **Cost.** The first such read of a command scans those files. They have no index, so they supply frames, but no hash tiles.

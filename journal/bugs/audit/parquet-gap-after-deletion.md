# A Parquet export skipped deleted entries after a failed run

A model that tested the release found it. A run failed on a full disk, the council deleted entries, and the next run exited 0 with a gap of 1.5 million entries.

**Cause.** The check for a deletion used the cursor's `log_size`, which is saved before any part is written.

**Fix.** It uses the end of the consecutive written parts. The cursor records where a range with `--until` ends, so that a finished export does not count as behind.

**Same mistake.** A run from a source with more history added the earlier parts, but left the first written part without its start. That part is now written again.

**Tests.** `TestInterruptedParquetExportGetsNoGap`, `TestParquetExportFromALongerSourceCompletesItsFirstPart`.

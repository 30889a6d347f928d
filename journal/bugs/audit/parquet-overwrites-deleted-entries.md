# A Parquet export overwrote the last copy of deleted entries

A model that tested the release found it. After damage to the file with the first retained entry, the next run replaced it with one that had only the retained rows, and exited 0.

**Cause.** The check of the files removed a damaged part from the cursor, and the guard against dropping rows needed that record.

**Fix.** The cursor keeps the record. A part that starts before the retained log is never written again: the run exports the new entries, and then fails with the file's name until it is restored.
A missing file of a day before the retained log gives a warning, because owners delete expired exports themselves.

**Same mistake.** A text export removed the bytes after its cursor before it checked that their entries were still retained, so a cursor from a backup cost the last copy. It now checks first.

**Tests.** `TestParquetExportKeepsTheLastCopyOfDeletedEntries`, `TestParquetExportAllowsTheRemovalOfExpiredDays`, `TestExportWithAnOldCursorKeepsDeletedEntries`.

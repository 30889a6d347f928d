# One denied request made a CSV export unreadable

**Found by** a model that tested the tools.

**Symptom.** A context of 25,000 semicolons gave a cell of 150,000 characters, and Python's `csv` refused the export.

**Cause.** Only `changes` had a limit. That was applied before the escapes, and never to the first change, which can be a whole policy.

**Fix.** Every cell is cut at 32,767 bytes after its escapes, and says so. JSON Lines and Parquet have the whole value.

**Tests.** `TestNoCSVCellExceedsTheLimitOfASpreadsheet`.

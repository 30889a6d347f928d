# One denied request added 9 MB to every Parquet export

**Found by** a model that tested the audit commands.

**Symptom.** A fleet of 2,000 resources repeated 30 KB of context in each row.

**Cause.** Only CSV bounded the repeated cells.

**Fix.** Parquet applies the same bound: above 1 KiB, the later rows refer to the first.

**Test.** `TestParquetRepeatsNoLargeCellForAFleet`.

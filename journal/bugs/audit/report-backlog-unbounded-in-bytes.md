# A report's backlog was bounded only in rows

**Found by** a model that read the code, as a lead.

**Symptom.** Any principal can put requests of 30 KB behind one open row. With 9,100 of them a report took 620 MiB, and now takes 365.

**Cause.** The limit of 262,144 rows assumed small ones, and allowed 8 GB of them.

**Fix.** The backlog is also full at 128 MiB of contexts, justifications, changes, resources, reviews and uses. It then works as at the limit of rows.

**Tests.** `TestReportBoundsTheBytesOfLargeRows` and `TestReportHasTheSameRowsWithAnyBacklogLimit`.

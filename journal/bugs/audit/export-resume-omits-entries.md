# Searches and exports omitted refused reviews and cancellations

**Found by** a model that tested the audit commands.

**Symptom.** A filter missed a `not_pending` refusal if an earlier run of the export had passed its request, or if that request had never been
pending. Without a filter, such rows lacked their target.

**Cause.** The refusal names no related entry, so its link depended on an in-memory cache of pending requests.

**Fix.** `linkTargets` searches the log around the time in the target's ID: 10 s to each side, and then the whole request window. One scan serves all
misses of a chunk. The result no longer depends on the range, the cache or Parquet's parts, so the guide's exception is gone. A denied proposal's
uploads are searched likewise.

**Cost.** Two bisections and up to ten minutes of log for each refusal whose target is not cached. A principal can cause that with invented targets.
**Rejected.** Keeping seven days of subjects beside the cursor: 180 million requests at the normal load.

**Test.** `TestResumedAndRangedReadsEqualOneScan` compares filters, random ranges and resumed CSV and JSON exports of a random log with one scan.

**An old ID.** A principal could cite an ID in a lost segment, and so fail every search and export of recent entries. If the ID is too old to have been pending, an unreadable segment now gives a warning.
The row lacks its target, and matches every filter on names, so no match is omitted. `TestRefusedReviewOfAnOldIDNeedsNoOldSegment` covers it.

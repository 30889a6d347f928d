# `audit report` holds every unused approval in memory

**Found by** a model that tested the commands.

**Symptom.** Fifteen minutes at 2,000 requests/s take over 1.5 GiB.

**Cause.** A row stays whole in memory until its approval expires.

**Fix.** The report holds at most 262,144 rows. It defers later requests, and reads the log again from the first of them once half of the rows are final.
An index for each waiting row would still have grown with the rate. The cost is one more pass over a use window for each 131,072 to 262,144 unused approvals beyond the limit.

**Tests.** `TestReportBoundsTheRowsOfUnusedApprovals`, `TestReportHasTheSameRowsWithAnyBacklogLimit`.

## The read-ahead grew with the cores

With that limit the report still took 2.2 GiB on 32 cores, and 0.9 GiB with `GOMAXPROCS=4`. Each worker held a chunk of 32,768 parsed entries, so the first guess, that rows were too large, was wrong.
A scan now sizes its chunks so that all workers together hold 262,144 parsed entries. A selective search keeps its large chunks.

Smaller chunks alone made the report slower, because it visited every waiting row after each chunk. It now does so after every 32,768 records.
These runs read a mirror of 1.8 million entries at 2,000 a second, alternately, on a busy machine with 32 cores.

| | Seconds | Peak MiB |
|---|---|---|
| Before | 22.8, 18.6 | 2,210, 2,180 |
| Smaller chunks | 21.1, 24.7 | 1,087, 1,081 |
| Also fewer visits | 16.7, 16.5 | 1,013, 1,016 |

`audit search` of the same mirror went from 1,644 to 428 MiB. The test is `TestParsedEntriesDoNotGrowWithTheWorkers`.

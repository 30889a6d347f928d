# A council halted for good if the replay of its WALs took over a second

A model that tested the core stalled every log store's fsync for 20 s at 2,000 requests/s, and then killed all members. After the restart
they stayed at 900 of 80,000 entries, and began a bulk catch-up once a second.

**Cause.** The WAL gives one commit QC, so nothing commits until the whole chain is executed. A member that had not committed for a second
began a bulk catch-up although it lacked no block, and the end of each catch-up discarded the executions. Nothing bounded the length of the chain either.

**Fix.** A member that holds every block of its next commit QC starts no bulk catch-up. A member also suspends consensus while over 48 MiB of committed
blocks are not durable in its log store. That is below the 128 MiB that a reader accepts without a QC, which matters because the replay commits them under one.

The replay still verifies the clients' signatures. Skipping that would only have moved the threshold. Applying the WAL to the ledger before consensus starts
would have left fetched blocks with the same timeout, and the simulator would not have run that code.

**Cost.** If the log stores of more than f members stall, the council now stops deciding at that limit, after about a minute at 2,000 requests/s, until they return.

**Tests.** `TestCouncilRecoversALongLogFromItsWALs` and `TestStalledDiskBoundsTheBlocksInMemory` in `internal/sim`.

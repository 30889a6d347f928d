# `council successor` ignored a damaged WAL, and undid a certified suspension

A model that tested durability killed all members just after a suspension, and flipped a bit in an old batch of the survivor's WAL. The successor approved the suspended principal.

**Cause.** One bad batch makes a WAL unfit for voting, and the command took that for an empty WAL.

**Fix.** Blocks and QCs prove themselves, so the command takes them from every intact batch, also in the files that a restart has moved aside. Since the bad batch
may have held a later decision, `council successor` refuses such a survivor without `--force`, as it does one with a damaged end of the log or a QC without its blocks.

A first version replayed each record alone, which discarded every lock as one of another epoch. Only runs on two cores showed it, where the last commit QC misses the disk.

**Tests.** `TestSuccessorUsesTheIntactBatchesOfADamagedWAL` and `TestSalvageFindsTheLockAfterADamagedBatch`.

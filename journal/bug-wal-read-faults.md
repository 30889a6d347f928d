# A restart trusted WAL pages that a failed write had left, and never got past an unreadable WAL

A model found both by reading the code. Neither was reproduced on a failing device; the tests model the kernel's behavior.

**Pages of a failed write.** Linux marks them clean, so a later fsync succeeds without writing them. The process that saw the failure dropped them from the
cache, but one that was killed first did not. Its successor could then release votes from a batch that a power loss would erase. `wal.Open` now drops the clean pages
before it reads. Writing the last batch again was rejected, since a torn write would then damage a batch that was durable. Other systems than Linux have no such protection.

**An unreadable file.** EIO from a read ended the member at every start. It now counts as damage: the files are kept, and the member rejoins as an observer.
The cost is a rejoin after an error that would have passed by itself. An error of a write or an fsync still stops the member.

**Tests.** `TestOpenIgnoresABatchThatIsOnlyInCleanPages` and `TestOnlyAnIOErrorOfAReadIsDamage` in `internal/wal`.

# A restart trusted WAL pages that a failed write had left, and never got past an unreadable WAL

A model found both by reading the code. Neither was reproduced on a failing device; the tests model the kernel's behavior.

**Pages of a failed write.** Linux marks them clean, so a later fsync succeeds without writing them. The process that saw the failure dropped them from the
cache, but one that was killed first did not. Its successor could then release votes from a batch that a power loss would erase. `wal.Open` now drops the clean pages
before it reads. Writing the last batch again was rejected, since a torn write would then damage a batch that was durable. Other systems than Linux have no such protection.

**An unreadable file.** EIO from a read ended the member at every start. The first fix counted it as damage, and was worse: a model that tested durability
failed one read on two of four members, which discarded their intact WALs and halted the council for good. The member is now an observer only in memory. It replaces the
files once its rejoin is committed, which proves that a quorum exists without them. Until then it reads them again with each batch, and exits if that works, so that its next
start votes. It also answers no rollback check, since the watermarks that it should report are in those files. An error of a write or an fsync still stops the member.

The same model then found that such a member still exited at every start if it first had to fetch its state, because `ReadStored` returned the error.
That now reports it as a loss, as `Open` does, and changes no file.

**Tests.** `TestOpenIgnoresABatchThatIsOnlyInCleanPages` and `TestFailedReadIsNoDamage` in `internal/wal`, and `TestTransientReadErrorKeepsTheWAL` and
`TestRejoinReplacesAnUnreadableWAL` in `internal/signer`.

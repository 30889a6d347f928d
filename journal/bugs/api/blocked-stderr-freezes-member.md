# The reader of a log could freeze a member, or end a proxy that had used an approval

A model that checked earlier reports gave a member a full pipe as its standard error. The member stopped committing at its next log line, still said that it was
ready, and ignored SIGTERM. With a closed pipe, the proxy redeemed an approval and died of SIGPIPE before it called the service.

**Cause.** The loggers wrote on the caller's goroutine, and Go ends a process on a broken pipe at descriptor 2.

**Fix.** Every command that has a logger writes its standard error through a queue of 1 MiB, and handles SIGPIPE. A full queue drops lines, and later logs how many.
The final error message uses the same queue, or a failed member would never exit. An exiting command waits for the reader for at most 2 s.
`signal.Ignore` was rejected because the command that `exec` runs would inherit it.

**Cost.** A process that is killed or panics can lose the lines that it logged just before.

**Tests.** `TestMemberVotesAndStopsWhileItsStandardErrorIsUnread` and `TestProxyForwardsWhileItsStandardErrorIsUnread` in `test/enforcement`, and
`TestLogQueueDropsAndCountsLinesWhileItsReaderStalls` in `internal/cli`.

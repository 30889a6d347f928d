# A backlog within the budgets made `pending` time out

A model that checked the promises found it (`test/cases/promises/backlog_blocks_pending`): with 1,664 pending requests of 31 kB, `pending` exited 4 and listed nothing.

**Cause.** One timeout covered the whole listing, and members limit each reader's rate. Three more limits stood behind it: a page could have several MB, of which a
client at another site may get a few hundred kB a second; all pages used one read token, which lasts two minutes; and principals could append requests faster than a client read them.

**Fix.**
- The timeout of `pending`, of the console's pending list, and of the lists of evidence, principals, resources and reviews restarts with each page (`wait.WithProgressTimeout`).
- A page counts only once f + 1 members have delivered as many, so Byzantine members cannot extend a listing beyond the pages of an honest one. Reads of disputed entries never count.
- A page of `ListPending` ends at 256 KiB, each page renews the token, and a list ends at the log size of its first page.

Restarting the timeout at any member's page would let one member serve the log's old pending entries, one every nine seconds.

**Test.** `client/paging_test.go`, and `TestPendingTimeoutAppliesToEachPage` in the console.

**Cost.** A listing can take longer than `--timeout`, and large requests take more round trips. The deadline of a Go program's own context still covers the whole call.

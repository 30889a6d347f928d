# The retry of a decided request waited for the end of its principal's backlog

It was a lead from a model's earlier work on backlogs.

**Cause.** A member refuses a principal with a backlog before it verifies signatures. It did so before it looked whether the request was new. So it also refused requests that were decided, or that it already held,
although those never enter the mempool.

**Fix.** Only a new request is shed. The connection pays for any other, as it does without a backlog.

**Test.** `TestRetryOfDecidedRequestIsAnsweredWhileItsPrincipalIsShed`, within the 5 minutes of an ID and after them.

**Cost.** Three lookups for each shed request. The retries of a flood are verified within the 5,000 units a second of signed connections.
A retry still waits in the window of a client that has 2,048 calls outstanding, since the client cannot know that it is decided. `Get` has no window.

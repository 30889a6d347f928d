# One faulty member made `pending` time out

A model that checked the promises found it, with a member that listed the valid pending entries of 400 decided requests. A member that omits many pending requests has the same effect.

**Cause.** `ListPending` read each entry on which the f + 1 lists differed, in sequence, and a faulty member chooses how many those are.

**Fix.** If those reads take over 500 ms, the client also asks 2f + 1 members for their lists, and keeps what f + 1 of them list. Each choice then has an honest member behind it.
The reads continue meanwhile, for a client that reaches fewer members. Batches alone would only raise the number of entries that the member needs, and judging a member by the age of a decision needs a trusted clock.

**Test.** `TestDisputedEntriesDoNotDelayListPending`.

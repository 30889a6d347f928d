# A suspended key's backlog blocked its owner at that member for up to 54 s

A model that tested the fifth release found it on real processes. An administrator suspended a key while its fleet requests waited for their turns. The owner's next request, with another key, then waited 33 to 41 s on an idle council.

**Cause.** The pool checked a batch's leftovers once, and then after 64 commits. Blocks skip an unorderable input and report no backlog, so commits came only every 850 ms, while the overdue inputs kept the principal's others out of the batches.

**Fix.** At every commit the pool checks each principal's oldest leftover, and goes on while it refuses. That costs one check for each principal with a backlog, where checking all leftovers would cost thousands.

**Test.** `TestBacklogThatBecomesUnorderableIsRefusedAtTheNextCommit`.

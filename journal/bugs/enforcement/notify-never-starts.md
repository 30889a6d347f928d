# `notify` never started beside a large backlog of reviews

**Found by** a model that tested the clients.

**Symptom.** With 45 MB of pending requests, each attempt to find the first index timed out.

**Cause.** It downloaded the whole list for its first element.

**Fix.** `FindOldestPending` reads one page from each of f + 1 members.

**Test.** `TestNewCursorStartsBesideALargeBacklog`.

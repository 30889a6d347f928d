# `Middleware` logged a cancelled call as a failure, and the action ran again

**Found by** a model that tested the connectors with real members.

**Symptom.** The caller timed out, the handler's call to its backend was cancelled, and the handler wrote 500. The backend completed the action. With `@attempts("3")`, the caller's retries ran it three times.

**Cause.** Only a success was checked against the request's context.

**Fix.** An error status that is set after the context has ended, or has passed its deadline, reports nothing. One that was set before is the handler's own, also if the caller then leaves.

**Cost.** A real failure after a disconnect allows no further attempt.

**Test.** `TestMiddlewareReportsNoFailureThatFollowsTheEndOfTheContext`.

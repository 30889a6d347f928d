# `Middleware` logged no success after a graceful shutdown had begun

**Found by** a model that tested [an earlier fix](middleware-reports-cancelled-call-as-success.md). It is open.

**Symptom.** The handler acts and writes its whole response, without a `Content-Length`, after the server's base context has ended or the caller has half-closed. The log says `unreported`.

**A failed attempt.** The handler got a context that recorded every call of `Done`, `Err` and `Deadline`, and a body that recorded failed reads. One that had seen no end counted as complete, for which an existing test had to be loosened.
A model that tested it had a handler stop on the outer request's context, and another on `CloseNotify`. The action never ran, and the log said `succeeded`. That is worse, so it was undone, and the test restored.

**Why no fix is possible.** A handler can learn of the end by a route that `Middleware` does not see. One that then stops after a part of its output, and one whose whole output is that part,
make the same calls in the same order. The cause of the cancellation does not help either, since a handler can stop on any. Only a declared length tells them apart, and `unreported` is never false.

**Test.** `TestMiddlewareReportsACompleteResponseAfterTheEndOfItsContext`, an expected failure.

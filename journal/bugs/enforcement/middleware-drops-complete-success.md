# `Middleware` logged no success after a graceful shutdown had begun

**Found by** a model that tested [an earlier fix](middleware-reports-cancelled-call-as-success.md).

**Symptom.** The handler acted and wrote its whole response, without a `Content-Length`, after the server's base context had ended or the caller had half-closed. The log said `unreported`.

**Cause.** Any ended context counted as a reason for which the handler might have stopped.

**Fix.** The handler's context records whether it can have shown its end: by `Done`, by an error from `Err`, by a deadline, or by a failed read of the body. If not, a handler that has set a status has run to its end.

**Open, with no possible fix.** A handler that has taken the channel of `Done` receives from it without any further call. One that then stops after a part of its output, and one whose whole output is that part,
make the same calls in the same order. The cause of the cancellation does not help either, since a handler can stop on any. Only a declared length tells them apart, and `unreported` is the answer that is never false.

**Changed test.** The handler of `TestMiddlewareReportsNoSuccessWithoutACompleteResponse` now waits on its context, as the one that showed that bug did. Its expectations are the same.

**Tests.** `TestMiddlewareReportsTheSuccessOfAHandlerThatCannotHaveAborted` and `TestMiddlewareReportsNothingForAHandlerThatMayHaveAborted`. `TestMiddlewareReportsTheSuccessOfAHandlerThatWatchesItsContext` is the expected failure.

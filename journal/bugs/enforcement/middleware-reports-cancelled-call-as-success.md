# `Middleware` logged a cancelled call as a success

**Found by** a model that tested the Go packages with real members.

**Symptom.** The caller disconnected, and the handler returned without acting or writing. The log said `succeeded` with the code 200.

**Cause.** A handler that had set no error status counted as successful.

**Fix.** A success needs a complete response: no failed write, every declared byte, and a caller that stayed until the handler returned or had all declared bytes. Anything else stays `unreported`.

**Cost.** A handler that finishes after its context has ended, as in a shutdown or after a half-close, is `unreported` too unless it declares its length. It [could equally have stopped](middleware-drops-complete-success.md) on that context.

**Test.** `TestMiddlewareReportsNoSuccessWithoutACompleteResponse`.

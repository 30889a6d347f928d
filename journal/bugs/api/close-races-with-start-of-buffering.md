# Closing a connection raced with the start of its buffering

**Fixed.** The race detector found it in CI, when a test stopped a member during a client's handshake. No release has it.

**Cause.** A member starts to buffer a connection's output when the handshake has agreed on [query frames](../../query-frames.md). `http.Server.Close` can close that connection from another goroutine, and `crypto/tls` then writes an alert.
That write read the buffer's limit without synchronization. Either value is harmless, since the connection is closing.

**Fix.** The limit is atomic.

**Test.** `TestWriteConcurrentWithStartBufferingIsDeliveredOnce` fails under the race detector without the fix.

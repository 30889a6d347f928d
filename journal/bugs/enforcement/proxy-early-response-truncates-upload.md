# The proxy cut an upload short when the service answered before reading it

Found by a model that tested the connectors. A service that sent 202 first received a quarter of a 16 MiB image, and the client saw success.

**Cause.** `http.Transport` closes a connection once the response ends, even while it still writes the request.

**Fix.** `upstreamExchange` owns the one connection of a call, with `Request.Write` and `http.ReadResponse`. A response below 400 ends only after the request is written.
If the write fails the client gets 502, or an aborted response once more than 64 KiB had to be relayed. An error status is relayed at once.
The proxy now speaks only HTTP/1.1 to the service, drops 1xx responses, and uses a 256 KiB send buffer. It cannot tell whether a service read bytes that fit in the sockets' buffers.

**Test.** `TestServiceGetsWholeBodyAfterItsCompleteResponse` and `TestTruncatedUploadIsNoSuccess` in `enforce`.
